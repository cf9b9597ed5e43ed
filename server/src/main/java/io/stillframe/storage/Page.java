package io.stillframe.storage;

import io.stillframe.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Versions by key and then by rising timestamp. Only a null {@code resume} ends the span: a page may be empty and
 * still have one.
 */
public record Page(List<Version> versions, @Nullable Cursor resume, long scannedBytes) {}
