// Parses MQTT packets from a byte stream, and writes the reply to each.

#pragma once
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

enum packet_type { CONNECT = 1, PUBLISH = 3, PUBREL = 6, SUBSCRIBE = 8, PINGREQ = 12 };

// The state of a streaming parser, which keeps only the bytes of a packet that its reply needs.
struct connection {
  enum { FIRST_BYTE, REMAINING_LENGTH, BODY } state;
  uint8_t first_byte;
  uint8_t length_shift;
  bool mqtt5;
  uint8_t fields[2]; // The packet id, or for CONNECT the protocol level.
  uint32_t fields_offset;
  uint32_t body_length;
  uint32_t body_offset;
};

static long publish_count;

// Writes the reply to the packet that has just ended, and returns its length.
static size_t write_reply(struct connection *connection, uint8_t *output) {
  uint8_t reply[] = {0, 2, connection->fields[0], connection->fields[1], 0, 0};
  int qos = connection->first_byte >> 1 & 3;
  switch (connection->first_byte >> 4) {
  case CONNECT:
    connection->mqtt5 = connection->fields[0] == 5;
    memcpy(reply, (uint8_t[]){0x20, connection->mqtt5 ? 3 : 2, 0, 0}, 4);
    break;
  case PUBLISH:
    publish_count++;
    if (qos == 0) {
      return 0;
    }
    reply[0] = qos == 1 ? 0x40 : 0x50;
    break;
  case PUBREL:
    reply[0] = 0x70;
    break;
  case SUBSCRIBE: // Grants QoS 0 to one filter.
    memcpy(reply, (uint8_t[]){0x90, connection->mqtt5 ? 4 : 3}, 2);
    break;
  case PINGREQ:
    memcpy(reply, (uint8_t[]){0xD0, 0}, 2);
    break;
  default:
    return 0;
  }
  memcpy(output, reply, 2 + reply[1]);
  return 2 + reply[1];
}

// Consumes at least 1 and at most `length` bytes of a packet's body, and returns their number.
static size_t parse_body(struct connection *connection, const uint8_t *input, size_t length) {
  uint32_t offset = connection->body_offset;
  size_t consumed_bytes = 1;
  if (connection->first_byte >> 4 == PUBLISH && offset < 2) {
    connection->fields_offset += *input << (offset == 0 ? 8 : 0); // The length of the topic.
  } else if (offset - connection->fields_offset < 2) {
    connection->fields[offset - connection->fields_offset] = *input;
  } else {
    uint32_t end = connection->body_length;
    if (offset < connection->fields_offset && connection->fields_offset < end) {
      end = connection->fields_offset;
    }
    consumed_bytes = end - offset < length ? end - offset : length;
  }
  connection->body_offset += consumed_bytes;
  return consumed_bytes;
}

// Consumes all of `input`, and returns the length of the replies that it wrote to `output`.
static size_t parse_packets(struct connection *connection, const uint8_t *input, size_t length,
                            uint8_t *output) {
  size_t output_length = 0;
  for (const uint8_t *end = input + length; input < end;) {
    if (connection->state == FIRST_BYTE) {
      int type = *input >> 4;
      *connection = (struct connection){
          .state = REMAINING_LENGTH,
          .first_byte = *input++,
          .mqtt5 = connection->mqtt5,
          .fields_offset = type == CONNECT ? 6 : type == PUBLISH ? 2 : 0,
      };
    } else if (connection->state == REMAINING_LENGTH) {
      connection->body_length |= (uint32_t)(*input & 0x7F) << connection->length_shift;
      connection->length_shift += 7;
      if (*input++ < 0x80 || connection->length_shift == 28) {
        connection->state = BODY;
      }
    } else {
      input += parse_body(connection, input, end - input);
    }
    if (connection->state == BODY && connection->body_offset == connection->body_length) {
      output_length += write_reply(connection, output + output_length);
      connection->state = FIRST_BYTE;
    }
  }
  return output_length;
}
