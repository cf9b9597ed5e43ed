package io.stillframe.client;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a scan.
 *
 * @param timestamp the snapshot that was read; pass it as {@code asOf} to read later pages from the same one
 * @param rows live keys in the scan's order; there may be fewer than asked for, even none, before the scan is over
 * @param resume the next page's start or, in reverse, its end. It is null if the span is finished
 */
public record ScanPage(
        long timestamp, List<Version> rows, @Nullable Key resume) {}
