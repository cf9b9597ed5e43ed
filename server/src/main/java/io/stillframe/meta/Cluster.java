package io.stillframe.meta;

import io.stillframe.access.AuditLog;
import io.stillframe.environment.Feature;
import io.stillframe.environment.Tuning;
import io.stillframe.history.Branches;
import io.stillframe.history.Tags;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The cluster as one node sees it. Call these methods on {@link #loop()}, where callbacks, handlers and futures run
 * too. Any thread may ask for the ids and the settings.
 */
public interface Cluster {
    int nodeId();

    String clusterId();

    /** The node's control loop, or the jobs' loop for the cluster that {@code Agent#forJobs} gives. */
    Loop loop();

    Tuning tuning();

    /** This node's. Any thread may use it. */
    AuditLog auditLog();

    /** The last settings that this node heard of, kept through restarts. */
    Settings settings();

    /** Whether the upgrade that turns the feature on has been finalized. Once true it stays so. Any thread may ask. */
    boolean has(Feature feature);

    /** As this node last heard of them. Any thread may ask. */
    default Branches branches() {
        return new Branches(clusterId(), settings().branches());
    }

    /** Those of {@link #branches}. Hot paths keep their own copy. */
    default Tags tags() {
        return has(Feature.HISTORY_LEDGER) ? branches().tags() : Tags.NONE;
    }

    /** Calls the listener now, and after every change. */
    void watchSettings(Consumer<Settings> listener);

    /** A timestamp at or after every write acknowledged before this call. Fails with UNAVAILABLE after 10 s. */
    CompletableFuture<Long> now();

    /** Like {@link #now()}, and tells every store that the next incremental will start here. */
    CompletableFuture<Long> nowForBackup();

    /** Answers a kind of call on this node, for callers with at least this role. */
    <R, C extends Call<R>> void handle(Class<C> type, Role role, Function<C, CompletableFuture<R>> handler);

    /** Accepts a kind of call on this node and passes it to {@link #callLeader}. */
    <R, C extends Call<R>> void forwardToLeader(Class<C> type, Role role);

    /** Makes one attempt at a call to a node, which may be this one. */
    <R> CompletableFuture<R> call(int node, Call<R> call, Duration timeout);

    /**
     * Makes a call to the handler given to {@link MetaLeader#handle}. It is sent again when the leader changes or the
     * connection breaks, so it must be safe to repeat. Fails with UNAVAILABLE after 15 s without a leader.
     */
    <R> CompletableFuture<R> callLeader(Call<R> call);

    /** Runs the service on the jobs' loop, each time that this node becomes the metadata leader and before any call reaches it. */
    void whenLeading(Consumer<MetaLeader> service);

    /** Says where this node's export figures for {@code status} come from. They are read about once a second. */
    void reportExports(Supplier<NodeStatus.Exports> figures);

    /** Says where this node's warnings for {@code status} come from. The control loop reads them. Each goes on from "node 3 ". */
    void reportWarnings(Supplier<List<String>> warnings);

    /** This node's export figures at this instant. */
    NodeStatus.Exports exports();
}
