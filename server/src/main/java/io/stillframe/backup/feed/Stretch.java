package io.stillframe.backup.feed;

import io.stillframe.protocol.Span;

/**
 * Keys whose versions a consumer has been given up to and including {@code from}.
 *
 * @param begun whether it is the one key that the present pass has left half read
 */
record Stretch(Span span, long from, boolean begun) {}
