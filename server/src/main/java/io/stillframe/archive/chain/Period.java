package io.stillframe.archive.chain;

import com.fasterxml.jackson.annotation.JsonFormat;

/** A stretch of one cluster's time. */
public record Period(
        @JsonFormat(shape = JsonFormat.Shape.STRING) long from,
        @JsonFormat(shape = JsonFormat.Shape.STRING) long to,
        String clusterId) {}
