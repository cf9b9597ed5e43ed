package io.stillframe.archive.read;

import io.stillframe.protocol.Span;
import java.util.List;

/** A part of a restore that needs no other. {@code bytes} estimates the key and value bytes to be read for it. */
public record RestoreSlice(Span span, long bytes) {
    public static long bytesOf(List<RestoreSlice> slices) {
        return slices.stream().mapToLong(RestoreSlice::bytes).sum();
    }
}
