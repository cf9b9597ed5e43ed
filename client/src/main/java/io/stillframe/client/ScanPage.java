package io.stillframe.client;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a scan.
 *
 * @param timestamp the snapshot that was read; pass it as {@code asOf} to read later pages from the same one
 * @param rows live keys in order; there may be fewer than asked for, even none, before the scan is over
 * @param resume where the next page starts, or null if the span is finished
 */
public record ScanPage(
        long timestamp, List<Version> rows, @Nullable Key resume) {}
