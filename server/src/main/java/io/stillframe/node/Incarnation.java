package io.stillframe.node;

import io.stillframe.access.AuditFile;
import io.stillframe.access.Guard;
import io.stillframe.archive.destination.Destinations;
import io.stillframe.client.ClientOptions;
import io.stillframe.console.Console;
import io.stillframe.environment.Release;
import io.stillframe.gateway.Gateway;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.security.CertificateWatch;
import io.stillframe.slow.Watch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a node on the real machine, with its threads and its ports. */
final class Incarnation {
    private static final Logger LOG = LoggerFactory.getLogger(Incarnation.class);

    private static final int NETWORK_THREADS_MAX = 8;
    private static final int HALT_EXIT_STATUS = 1;
    private static final long HAND_OVER_SECONDS_MAX = 10;

    /** For a Redis client to get from WATCH or MULTI to EXEC. */
    private static final Duration TRANSACTION_MAX = Duration.ofSeconds(5);

    /** For the Redis commands under way, and once more for those that are running by then. It is enough for a failover. */
    private static final Duration FINISH_MAX = Duration.ofSeconds(3);

    /** Time for clients to be redirected to the new leaseholders, and for answers on their way to get out. */
    private static final Duration LINGER = Duration.ofMillis(200);

    private final Deque<Runnable> closers = new ArrayDeque<>();
    private final Node node;
    private final Gateway gateway;

    Incarnation(NodeOptions options, Endpoints endpoints, DataDirectory directory, NodeConfig.Listener listener) {
        Tls tls = options.certsDir() == null ? null : Tls.load(options.certsDir(), Role.NODE);
        int networkThreads = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, NETWORK_THREADS_MAX);
        NettyEnvironment environment = new NettyEnvironment(networkThreads, tls, cause -> halt(directory, cause));
        AuditFile audit = new AuditFile(options.auditLog(), options.dir().resolve("audit.pending"));
        Guard guard = new Guard(audit, tls != null);
        if (tls != null) {
            tls.onRefusal(guard::noteStranger);
        }
        closers.push(audit::close);
        closers.push(directory::closeStore);
        closers.push(environment::close);
        try {
            Watch watch = new Watch(environment, options.dir());
            Console console = new Console(environment, watch.recorder());
            Supplier<List<String>> warnings = tls == null ? List::of : watchCertificates(tls, options.dir());
            Consumer<Cluster> onJoined = cluster -> {
                watch.attach(cluster);
                cluster.reportWarnings(warnings);
                cluster.reportWarnings(audit::warnings);
                SetAsideData.watch(
                        cluster, options.dir(), directory::use, environment.newBackgroundWorkers("set-aside", 1));
            };
            node = Node.start(
                    new NodeConfig(
                            environment,
                            directory,
                            endpoints.listen(0),
                            endpoints.advertised(),
                            options.join(),
                            options.zone(),
                            options.lostNodes(),
                            Destinations::open,
                            listener,
                            options.singleNode(),
                            Release.CURRENT,
                            options.keys()),
                    guard,
                    new Node.Watcher(onJoined.andThen(console::attach), console.requestWatcher()));
            closers.push(node::close);
            watch.start(node);
            closers.push(watch::close);
            console.watchClock(node::clockUncertaintyNanos);
            console.listen(endpoints.listen(NodeOptions.HTTP_PORT_OFFSET), node::describe, node::catchingUp);
            closers.push(console::close);
            ClientOptions self = ClientOptions.of(endpoints.advertised());
            gateway = Gateway.start(
                    environment,
                    endpoints.listen(NodeOptions.RESP_PORT_OFFSET),
                    tls,
                    guard,
                    console.requestWatcher(),
                    self,
                    node,
                    node);
            closers.push(gateway::close);
            node.serving().thenRun(gateway::warmUp);
        } catch (RuntimeException failure) {
            close();
            throw failure;
        }
    }

    Node node() {
        return node;
    }

    /** On a thread of its own, since the certificates may lie on a disk that hangs. */
    private Supplier<List<String>> watchCertificates(Tls tls, Path directory) {
        CertificateWatch watch = new CertificateWatch(tls, InstantSource.system(), directory);
        ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("certificates").daemon().factory());
        closers.push(thread::shutdownNow);
        var _ = thread.scheduleWithFixedDelay(
                watch::check, 0, CertificateWatch.PERIOD.toMillis(), TimeUnit.MILLISECONDS);
        return watch::warnings;
    }

    void handOver() {
        Executor lingering = CompletableFuture.delayedExecutor(LINGER.toMillis(), TimeUnit.MILLISECONDS);
        node.handOver()
                .orTimeout(HAND_OVER_SECONDS_MAX, TimeUnit.SECONDS)
                .exceptionally(_ -> null)
                .thenCompose(_ -> gateway.finish(TRANSACTION_MAX, FINISH_MAX))
                .handleAsync((_, failure) -> failure == null, lingering)
                .join();
    }

    void close() {
        while (!closers.isEmpty()) {
            closers.pop().run();
        }
    }

    /** After an uncaught failure nothing in memory can be trusted, so there is no orderly stop. */
    private static void halt(DataDirectory directory, Throwable cause) {
        try {
            LOG.error("Stopping the node at once", cause);
            directory.noteFailure(cause);
        } catch (IOException failure) {
            LOG.error("Could not note the damage for the next start", failure);
        } finally {
            Runtime.getRuntime().halt(HALT_EXIT_STATUS);
        }
    }
}
