package io.stillframe.importer;

import org.jspecify.annotations.Nullable;

/**
 * What the user says of a file, where its text cannot.
 *
 * @param rows how many it has, without its header
 * @param headerLine the line of a CSV file's header, above which nothing is a row
 */
public record Declared(
        Spaces spaces, @Nullable Long rows, @Nullable Integer headerLine) {}
