package io.stillframe.protocol;

/**
 * Names one try at committing a transaction. Only nodes use it.
 *
 * @param coordinator a random number for one run of the coordinating node
 */
public record TryId(long coordinator, long number) {}
