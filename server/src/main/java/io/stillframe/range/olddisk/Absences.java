package io.stillframe.range.olddisk;

import java.util.List;

/**
 * The peers that a node is missing.
 *
 * @param silent those that it sends heartbeats to and that do not answer
 * @param awaited those without whose word some of its replicas stay out of their groups, or can elect nobody
 * @param heard those that it has lately heard from
 * @param accusers those that have shown its disk to be old, and so will never give their word
 */
public record Absences(List<Integer> silent, List<Integer> awaited, List<Integer> heard, List<Integer> accusers) {
    /** Those that it hears, and that answer. */
    public List<Integer> reached() {
        return heard.stream().filter(node -> !silent.contains(node)).toList();
    }
}
