package io.onelog.storage.wal;

/**
 * A frame boundary from which recovery can start.
 *
 * @param walId a random number in every frame, so that no payload can pass for a frame header
 * @param position bytes since the log's creation; modulo the log's size it is the file position
 * @param generation no frame from {@code position} on has a lower one; every boot raises it
 */
public record WalCursor(long walId, long position, int generation) {}
