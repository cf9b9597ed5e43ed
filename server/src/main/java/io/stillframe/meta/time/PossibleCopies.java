package io.stillframe.meta.time;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Bounds how many of some nodes may run on copies of disks whose originals run elsewhere. No node can tell that of itself.
 * But such a disk is old, and so counts as lost, and no range may lose most of its disks.
 */
final class PossibleCopies {
    private PossibleCopies() {}

    /**
     * The most of these nodes that are no range's majority.
     *
     * @param votersByNode for each of a few nodes, the voters of its ranges
     */
    static int mostAmong(Map<Integer, List<List<Integer>>> votersByNode) {
        List<Integer> nodes = List.copyOf(votersByNode.keySet());
        return IntStream.range(0, 1 << nodes.size())
                .filter(bits -> !holdAMajority(subset(nodes, bits), votersByNode))
                .map(Integer::bitCount)
                .max()
                .orElseThrow();
    }

    private static List<Integer> subset(List<Integer> nodes, int bits) {
        return IntStream.range(0, nodes.size())
                .filter(i -> (bits & (1 << i)) != 0)
                .mapToObj(nodes::get)
                .toList();
    }

    /** Each must name the voters itself, since one alone may not have heard that it was removed. */
    private static boolean holdAMajority(List<Integer> nodes, Map<Integer, List<List<Integer>>> votersByNode) {
        return nodes.stream()
                .flatMap(node -> votersByNode.getOrDefault(node, List.of()).stream())
                .collect(Collectors.groupingBy(voters -> voters, Collectors.counting()))
                .entrySet()
                .stream()
                .anyMatch(named -> named.getValue() > named.getKey().size() / 2);
    }
}
