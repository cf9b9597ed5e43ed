package io.stillframe.node;

import io.stillframe.net.Addresses;
import io.stillframe.net.Network;
import io.stillframe.node.Enrolment.Probe;
import io.stillframe.node.Enrolment.Standing;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * Who answered at a name, such as an entry of a join list.
 *
 * @param addresses all that the name stood for; empty if it was unknown
 * @param answers by the address at which they were given
 */
record Roll(String name, List<String> addresses, SortedMap<String, Standing> answers) {
    /** Asks the nodes behind names. Only for use on the loop. */
    record Caller(Network network, Loop loop, RpcCaller caller, Duration timeout) {
        CompletableFuture<Roll> ask(String name, Probe probe) {
            return ask(name, probe, UnaryOperator.identity());
        }

        /** Never fails. */
        CompletableFuture<Roll> ask(String name, Probe probe, UnaryOperator<List<String>> choice) {
            return lookUp(name).thenCompose(addresses -> {
                Roll roll = new Roll(name, addresses, new TreeMap<>());
                return Futures.all(choice.apply(addresses).stream()
                                .map(address -> caller.call(address, probe, timeout)
                                        .thenAccept(standing -> roll.answers.put(address, standing)))
                                .toList())
                        .handle((_, _) -> roll);
            });
        }

        /** Empty for a name that is unknown, or whose lookup hangs. */
        CompletableFuture<List<String>> lookUp(String name) {
            CompletableFuture<List<String>> found = network.addressesOf(name, loop);
            return (found.isDone() ? found : Futures.withTimeout(loop, found, timeout, "a lookup"))
                    .exceptionally(_ -> List.of());
        }
    }

    /** Whether the name is known to be one node's own. Any other may stand for more nodes than it shows today. */
    boolean isOneNodes() {
        String host = Addresses.parse(name).getHostString();
        return Addresses.isNumeric(host)
                || host.equalsIgnoreCase("localhost")
                || (!answers.isEmpty()
                        && nodes().stream().allMatch(node -> node.address().equalsIgnoreCase(name)));
    }

    /** Whether every node behind the name has answered. Nodes may have both IPv4 and IPv6 records, and listen on one kind. */
    boolean isWhole() {
        return isOneNodes()
                ? !answers.isEmpty()
                : addresses.stream()
                        .collect(Collectors.groupingBy(address -> address.startsWith("[")))
                        .values()
                        .stream()
                        .anyMatch(answers.keySet()::containsAll);
    }

    List<Candidate> nodes() {
        return answers.values().stream().map(Standing::node).distinct().toList();
    }

    /** Where the node answered whose own address sorts first, or else the name. */
    String first() {
        return answers.entrySet().stream()
                .min(Comparator.comparing(answer -> answer.getValue().node().address()))
                .map(Map.Entry::getKey)
                .orElse(name);
    }

    Roll without(Predicate<Standing> unwanted) {
        SortedMap<String, Standing> left = new TreeMap<>(answers);
        left.values().removeIf(unwanted);
        return new Roll(name, addresses, left);
    }

    /** The name, and what of it did not answer. */
    String describeSilence() {
        if (addresses.equals(List.of(name))) {
            return name;
        }
        List<String> silent = addresses.stream()
                .filter(address -> !answers.containsKey(address))
                .toList();
        return name + " (" + (addresses.isEmpty() ? "unknown host" : "at " + String.join(", ", silent)) + ")";
    }
}
