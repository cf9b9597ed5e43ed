package io.stillframe.archive.inventory;

import io.stillframe.archive.format.Configuration;
import io.stillframe.history.Birth;
import org.jspecify.annotations.Nullable;

/** The successor's state at its birth is that of the birth's source. The configuration is the owner's newest. */
public record Handover(
        String successor, Birth birth, @Nullable Configuration configuration) {}
