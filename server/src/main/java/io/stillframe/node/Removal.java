package io.stillframe.node;

import io.stillframe.meta.ClusterView;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus.State;
import io.stillframe.meta.Roster;
import io.stillframe.meta.agent.LostNodes.AskOfLost;
import io.stillframe.meta.agent.LostNodes.Testimony;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.Self;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this node has been removed. The proof is another member's word that names it. A refused call proves
 * nothing, and nor does a mark that 0.7.0 has saved, since that release believed any refusal. It lives on the control loop.
 */
final class Removal {
    private static final Logger LOG = LoggerFactory.getLogger(Removal.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration PAUSE = Duration.ofMillis(500);

    private final NodeConfig config;
    private final Loop loop;
    private final NodeFiles files;
    private final Member self;
    private final Roster roster;
    private final RpcCaller caller;
    private final boolean markedByEarlierRelease;
    private final Set<String> asking = new HashSet<>();
    private final Set<Integer> deniers = new HashSet<>();
    private volatile @Nullable String waitingFor;

    /** A caller of the cluster that gives no id, and so is answered even if it has been removed. */
    private record Nameless(String clusterId) implements Self {
        @Override
        public int nodeId() {
            return RangeDescriptor.NO_NODE;
        }

        @Override
        public long now() {
            return 0;
        }
    }

    Removal(NodeConfig config, Loop loop, NodeFiles files, NodeFiles.Saved saved) {
        this.config = config;
        this.loop = loop;
        this.files = files;
        Identity identity = saved.identity();
        var founding = Objects.requireNonNull(identity.founding());
        self = new Member(identity.nodeId(), identity.token(), config.address(), config.zone(), State.ACTIVE, 0);
        caller = new RpcCaller(config.environment(), loop, new Nameless(founding.clusterId()));
        ClusterView found = Objects.requireNonNullElse(saved.view(), founding.firstView());
        ClusterView believed = saved.removalIsProved() ? found : withoutOwnRemoval(found);
        markedByEarlierRelease = !believed.members().equals(found.members());
        roster = new Roster(believed, files::saveView);
    }

    /** The saved members. Nothing else may use it before {@link #awaitMembership} has completed. */
    Roster roster() {
        return roster;
    }

    /** Completes once the node may open its replicas. If it has been removed, the listener hears of that instead. */
    CompletableFuture<Void> awaitMembership(RpcServer server) {
        CompletableFuture<Void> confirmed = new CompletableFuture<>();
        if (roster.isRemoved(self.id())) {
            config.listener().onRemoved();
        } else if (markedByEarlierRelease) {
            // Most members may be marked, so those that wait must answer each other.
            server.onCall(AskOfLost.class, Role.NODE, loop, this::testify);
            canvass(new Roster(roster.view(), _ -> {}), confirmed);
        } else {
            confirmed.complete(null);
        }
        return confirmed;
    }

    /** A peer has refused a call as that of a removed node. */
    void onTurnedAway(String address) {
        ask(address, _ -> {});
    }

    /** Any thread may call this. */
    @Nullable
    String waitingFor() {
        return waitingFor;
    }

    void close() {
        caller.close();
    }

    /** A majority's denial is not enough, since the nodes that a repair has shut out know nothing against each other. */
    private void canvass(Roster heardOf, CompletableFuture<Void> confirmed) {
        if (roster.isRemoved(self.id())) {
            return;
        }
        List<Member> others = heardOf.view().members().stream()
                .filter(member -> member.id() != self.id() && member.state().mayReturn())
                .toList();
        // The node whose removal began it all is gone, and may be known only as draining.
        List<Integer> awaited = others.stream()
                .filter(member -> member.state() == State.ACTIVE)
                .map(Member::id)
                .filter(id -> !deniers.contains(id) && !config.lostNodes().contains(id))
                .toList();
        if (awaited.isEmpty()) {
            LOG.warn("An earlier release marked this node as removed, and no member confirms that. It starts again");
            waitingFor = null;
            files.saveViewNow(roster.view()).whenComplete(Futures.into(confirmed));
            return;
        }
        String reason = "nodes " + awaited + " to say whether it was removed, as an earlier release has marked it."
                + " Keep its directory. Start those nodes or, if they are gone for good, restart it with --lost-node";
        if (!reason.equals(waitingFor)) {
            LOG.warn("This node is waiting for {}", reason);
        }
        waitingFor = reason;
        Stream.concat(others.stream().map(Member::address), config.join().stream())
                .forEach(address -> ask(address, denial -> {
                    deniers.add(denial.from());
                    denial.news().forEach(heardOf::hint);
                }));
        loop.schedule(PAUSE, () -> canvass(heardOf, confirmed));
    }

    /** A removed node notes that on its disk, so that it never serves again even alone. */
    private void ask(String address, Consumer<Testimony> onDenial) {
        if (!asking.add(address)) {
            return;
        }
        caller.call(address, AskOfLost.inquiry(self), TIMEOUT).whenComplete((testimony, failure) -> {
            asking.remove(address);
            if (failure != null || testimony.from() == self.id() || roster.isRemoved(self.id())) {
                return;
            }
            if (testimony.banned()) {
                LOG.warn("Node {} says that this node, {}, has been removed", testimony.from(), self.id());
                roster.remove(List.of(self));
                files.saveViewNow(roster.view())
                        .whenComplete((_, _) -> config.listener().onRemoved());
            } else {
                onDenial.accept(testimony);
            }
        });
    }

    private CompletableFuture<Testimony> testify(AskOfLost call) {
        if (!call.isInquiry()) {
            return Futures.failed(ErrorCode.UNAVAILABLE, "this node is waiting for " + waitingFor);
        }
        boolean banned = call.lost().stream().map(Member::id).allMatch(roster::isRemoved);
        return CompletableFuture.completedFuture(new Testimony(
                self.id(), roster.view().members(), roster.settings(), false, banned, 0, true, config.release()));
    }

    private ClusterView withoutOwnRemoval(ClusterView view) {
        List<Member> members = view.members().stream()
                .map(member -> member.id() == self.id() && member.state() == State.REMOVED
                        ? member.withState(State.ACTIVE)
                        : member)
                .toList();
        return new ClusterView(view.settings(), members, view.metaVoters(), view.release());
    }
}
