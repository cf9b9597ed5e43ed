package io.stillframe.backup.feed;

import io.stillframe.protocol.Span;

/** Keys whose versions a consumer has been given up to and including {@code from}. */
record Stretch(Span span, long from) {}
