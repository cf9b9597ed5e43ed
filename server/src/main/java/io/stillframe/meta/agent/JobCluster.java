package io.stillframe.meta.agent;

import io.stillframe.access.AuditLog;
import io.stillframe.environment.Feature;
import io.stillframe.environment.Tuning;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.Handlers;
import io.stillframe.meta.leader.JobHost;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.rpc.RpcCaller;
import io.stillframe.rpc.server.RpcServer;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The cluster as jobs see it: on a loop of their own, with connections of their own.
 *
 * <p>Splits, route lookups and nodes' reports run on the control loop. A job that took its turns there, with reports
 * from a thousand nodes, held a split up for seconds. Here the dependence runs one way: jobs may ask the control loop
 * and wait, but it never waits for them. It only posts to their loop, and reads what they have published. See {@code
 * journal/jobs-loop.md}.
 */
final class JobCluster implements Cluster, JobHost, AutoCloseable {
    private static final Duration PUBLISH_PERIOD = Duration.ofMillis(250);

    private final Agent agent;
    private final Loop loop;
    private final RpcServer server;
    private final RpcCaller caller;
    private final Handlers handlers = new Handlers();
    private final List<Consumer<MetaLeader>> services = new CopyOnWriteArrayList<>();
    private final Loop.Timer publishing;
    private volatile Supplier<NodeStatus.Exports> exportsSource = () -> NodeStatus.Exports.NONE;
    private volatile NodeStatus.Exports exports = NodeStatus.Exports.NONE;

    JobCluster(Agent agent, Loop loop, RpcServer server, RpcCaller caller) {
        this.agent = agent;
        this.loop = loop;
        this.server = server;
        this.caller = caller;
        this.publishing = loop.repeat(PUBLISH_PERIOD, () -> exports = exportsSource.get());
    }

    @Override
    public void startServices(MetaLeader leader) {
        services.forEach(service -> service.accept(leader));
    }

    @Override
    public void close() {
        publishing.cancel();
        caller.close();
    }

    @Override
    public int nodeId() {
        return agent.nodeId();
    }

    @Override
    public String clusterId() {
        return agent.clusterId();
    }

    @Override
    public AuditLog auditLog() {
        return agent.auditLog();
    }

    @Override
    public Tuning tuning() {
        return agent.tuning();
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Settings settings() {
        return agent.settings();
    }

    @Override
    public boolean has(Feature feature) {
        return agent.has(feature);
    }

    @Override
    public void watchSettings(Consumer<Settings> listener) {
        onControl(() -> agent.watchSettings(settings -> loop.execute(() -> listener.accept(settings))));
    }

    @Override
    public CompletableFuture<Long> now() {
        return ask(agent::now);
    }

    @Override
    public CompletableFuture<Long> nowForBackup() {
        return ask(agent::nowForBackup);
    }

    @Override
    public <R, C extends Call<R>> void handle(Class<C> type, Role role, Function<C, CompletableFuture<R>> handler) {
        handlers.add(type, handler);
        server.onCall(type, role, loop, handlers::answer);
    }

    @Override
    public <R, C extends Call<R>> void forwardToLeader(Class<C> type, Role role) {
        agent.forwardToLeader(type, role);
    }

    @Override
    public <R> CompletableFuture<R> call(int node, Call<R> call, Duration timeout) {
        if (node != nodeId()) {
            return agent.callPeer(caller, loop, node, call, timeout);
        }
        if (!handlers.has(call)) {
            return ask(() -> agent.call(node, call, timeout));
        }
        CompletableFuture<R> answer = CompletableFuture.completedFuture(call).thenComposeAsync(handlers::answer, loop);
        return Futures.withTimeout(loop, answer, timeout, "a call to this node");
    }

    @Override
    public <R> CompletableFuture<R> callLeader(Call<R> call) {
        return ask(() -> agent.callLeader(call));
    }

    @Override
    public void whenLeading(Consumer<MetaLeader> service) {
        services.add(service);
    }

    @Override
    public void reportExports(Supplier<NodeStatus.Exports> figures) {
        exportsSource = figures;
    }

    @Override
    public void reportWarnings(Supplier<List<String>> source) {
        onControl(() -> agent.reportWarnings(source));
    }

    @Override
    public NodeStatus.Exports exports() {
        return exportsSource.get();
    }

    /** The figures of a moment ago, for any thread. */
    NodeStatus.Exports publishedExports() {
        return exports;
    }

    @Override
    public <R> CompletableFuture<R> ask(Supplier<CompletableFuture<R>> action) {
        return Futures.on(
                loop, CompletableFuture.supplyAsync(action, agent.loop()).thenCompose(Function.identity()));
    }

    /** While a node starts, jobs are set up by the control loop itself. */
    private void onControl(Runnable task) {
        if (agent.loop().inLoop()) {
            task.run();
        } else {
            agent.loop().execute(task);
        }
    }
}
