package io.stillframe.archive;

import io.stillframe.protocol.Span;

/** A part of a restore that needs no other. {@code bytes} estimates the key and value bytes to be read for it. */
public record Slice(Span span, long bytes) {}
