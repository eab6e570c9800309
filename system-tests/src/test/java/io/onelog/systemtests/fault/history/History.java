package io.onelog.systemtests.fault.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPOutputStream;

/** The events of all clients in one order. Thread-safe. */
public final class History {
  /** An event and its wall-clock time. */
  public record Entry(long timeMillis, Event event) {
    @Override
    public String toString() {
      return Instant.ofEpochMilli(timeMillis) + " " + event;
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private final List<Consumer<Event>> listeners = new ArrayList<>();

  public synchronized void addListener(Consumer<Event> listener) {
    listeners.add(listener);
  }

  public synchronized void record(Event event) {
    entries.add(new Entry(System.currentTimeMillis(), event));
    listeners.forEach(listener -> listener.accept(event));
  }

  public synchronized List<Entry> getEntries() {
    return List.copyOf(entries);
  }

  /** Writes one line per event, compressed with gzip. */
  public void writeTo(Path file) throws IOException {
    try (Writer writer =
        new BufferedWriter(
            new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(file)), UTF_8))) {
      for (Entry entry : getEntries()) {
        writer.write(entry + "\n");
      }
    }
  }
}
