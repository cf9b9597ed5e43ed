package io.stillframe.cli;

import io.stillframe.meta.Admin;
import io.stillframe.meta.Admin.Description;
import io.stillframe.meta.NodeStatus;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Takes a local cluster from launched processes to a healthy one. */
final class LocalStartup {
    private static final int REPLICAS_MIN = 3;
    private static final Duration HEALING_MAX = Duration.ofMinutes(1);

    private final List<LocalNode> nodes;
    private final Remote remote;
    private final Duration timeout;
    private final Polling sinceLaunch = new Polling();

    LocalStartup(List<LocalNode> nodes, Remote remote, Duration timeout) {
        this.nodes = nodes;
        this.remote = remote;
        this.timeout = timeout;
    }

    /** Returns the ids of the nodes that have not been removed, in order. */
    List<Integer> await(Consumer<String> warn) throws IOException, InterruptedException {
        if (awaitAll(_ -> true).stream().allMatch(node -> node.clusterId() == null)) {
            remote.callAnyNode(new Admin.Init());
        }
        List<Integer> ids =
                awaitAll(Description::serving).stream().map(Description::id).toList();
        Polling healing = new Polling();
        while (!isHealthy(remote.call(new Admin.GetStatus()), ids)) {
            if (healing.hasLasted(HEALING_MAX)) {
                warn.accept("The nodes serve, but some ranges still lack replicas. See 'stillframe status'.");
                break;
            }
            healing.pause();
        }
        return ids;
    }

    private static boolean isHealthy(Admin.Status status, List<Integer> ids) {
        List<Integer> live = status.nodes().stream()
                .filter(NodeStatus::live)
                .map(NodeStatus::id)
                .toList();
        return live.containsAll(ids)
                && status.unavailableRanges() == 0
                && (status.underReplicatedRanges() == 0 || ids.size() < REPLICAS_MIN);
    }

    private List<Description> awaitAll(Predicate<Description> ready) throws IOException, InterruptedException {
        List<Description> descriptions = new ArrayList<>();
        for (LocalNode node : nodes) {
            awaitNode(node, ready).ifPresent(descriptions::add);
        }
        return descriptions;
    }

    private Optional<Description> awaitNode(LocalNode node, Predicate<Description> ready)
            throws IOException, InterruptedException {
        Polling polling = new Polling();
        while (true) {
            String obstacle;
            try {
                Description description = Futures.await(remote.describe(node.address()));
                if (ready.test(description)) {
                    return Optional.of(description);
                }
                obstacle = "it is waiting for " + description.waitingFor();
            } catch (StillframeException e) {
                obstacle = e.getMessage();
            }
            if (node.process().isEmpty()) {
                if (node.provedRemoved()) {
                    return Optional.empty();
                }
                node.requireRunning();
            }
            if (sinceLaunch.hasLasted(timeout)) {
                throw new Failure(node.name() + " does not serve after " + Text.seconds(timeout.toSeconds()) + ": "
                        + obstacle + ". The nodes are left running; see " + node.log() + ".");
            }
            polling.pause();
        }
    }
}
