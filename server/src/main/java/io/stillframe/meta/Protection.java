package io.stillframe.meta;

import com.fasterxml.jackson.annotation.JsonFormat;

/**
 * Keeps the GC threshold at or below a timestamp.
 *
 * @param owner names it, such as {@code job 7}; an owner has at most one
 * @param expiresAt the cluster time at which it is dropped, or {@link #NEVER}
 */
public record Protection(
        String owner,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long timestamp,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long expiresAt) {
    public static final long NEVER = Long.MAX_VALUE;
}
