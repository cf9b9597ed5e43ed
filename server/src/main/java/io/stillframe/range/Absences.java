package io.stillframe.range;

import java.util.List;

/**
 * The peers that a node is missing.
 *
 * @param silent those that share a range with it and do not answer
 * @param awaited those without whose word some of its replicas stay out of their groups
 */
public record Absences(List<Integer> silent, List<Integer> awaited) {}
