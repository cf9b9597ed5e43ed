package io.stillframe.archive.format;

import com.fasterxml.jackson.annotation.JsonFormat;

/** The timestamps from {@code first} to {@code last}, both inclusive. */
public record Window(
        @JsonFormat(shape = JsonFormat.Shape.STRING) long first,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long last) {
    public boolean contains(long timestamp) {
        return first <= timestamp && timestamp <= last;
    }
}
