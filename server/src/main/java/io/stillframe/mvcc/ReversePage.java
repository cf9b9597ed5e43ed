package io.stillframe.mvcc;

import io.stillframe.protocol.Key;
import io.stillframe.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Live keys in falling order. Unless {@code resume} is null, more may lie before it. */
public record ReversePage(List<Version> versions, @Nullable Key resume) {}
