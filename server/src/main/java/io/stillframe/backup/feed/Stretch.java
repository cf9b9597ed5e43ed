package io.stillframe.backup.feed;

import io.stillframe.protocol.Span;

/**
 * Keys whose versions a consumer has been given up to and including {@code from}.
 *
 * @param begun whether it is the one key that the present pass has left half read
 * @param startedAt when the feed was started from a bare timestamp, or 0 if that is not known. An earlier feed may have
 *     given the consumer any version up to then
 * @param unknownRepairsFrom the keys were last read before any repair that ended at or after this; 0 if that is not known
 */
record Stretch(Span span, long from, boolean begun, long startedAt, long unknownRepairsFrom) {}
