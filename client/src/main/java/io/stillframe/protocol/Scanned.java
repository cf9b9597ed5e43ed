package io.stillframe.protocol;

/** A condition on a span: no key in it has a version, not even a delete, after this timestamp. It also fails once the history since then has expired. */
public record Scanned(Span span, long timestamp) {}
