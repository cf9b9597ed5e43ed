package io.stillframe.node;

import io.stillframe.access.Guard;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.console.Console;
import io.stillframe.environment.NodeMemory;
import io.stillframe.machine.NettyEnvironment;
import io.stillframe.meta.Admin;
import io.stillframe.net.Connection.Role;
import io.stillframe.net.Tls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.rpc.Self;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.security.Certificates;
import io.stillframe.slow.Recorder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes inside this process, on loopback, whose data is worth nothing. They share only code with the real node: they reach
 * no collection, have certificates of their own, and their failures end only themselves. One thread uses it.
 */
final class ScratchCluster implements NodeConfig.Listener, AutoCloseable {
    static final String HOST = "127.0.0.1";

    private static final int NODES = 3;

    /** Together they take less than a standby leaves unused of its shares for requests, commands and uploads. */
    private static final int HEAP_PER_NODE = 16;

    private static final long HEAP_BYTES_MIN = 512L << 20;
    private static final long NODE_BYTES_MAX = 512L << 20;
    private static final long DISK_BYTES_MIN = 2L << 30;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);

    private final Path folder;
    private final List<String> addresses = new ArrayList<>();
    private final Deque<AutoCloseable> closers = new ArrayDeque<>();
    private final CompletableFuture<Void> failed = new CompletableFuture<>();
    private @Nullable Tls admin;

    ScratchCluster(Path folder) {
        this.folder = folder;
    }

    /** A client with a thread of its own. It ends with the cluster. */
    record Client(AsyncClient calls, Loop loop) {}

    void form(boolean usesTls) throws IOException {
        long heapBytes = Runtime.getRuntime().maxMemory();
        if (heapBytes < HEAP_BYTES_MIN
                || Files.getFileStore(Files.createDirectories(folder)).getUsableSpace() < DISK_BYTES_MIN) {
            throw new StillframeException(ErrorCode.ERR, "that takes a heap of 512 MiB, and 2 GiB of free disk");
        }
        Path certs = folder.resolve("certs");
        if (usesTls) {
            Certificates.create(certs, List.of());
            admin = Tls.load(certs, Role.ADMIN);
        }
        choosePorts();
        for (String address : addresses) {
            startNode(
                    address,
                    usesTls ? Tls.load(certs, Role.NODE) : null,
                    Math.min(heapBytes / HEAP_PER_NODE, NODE_BYTES_MAX));
        }
        Client first = newClient(Self.OPERATOR);
        await(Futures.retry(
                first.loop(),
                CALL_TIMEOUT,
                Duration.ofMillis(100),
                Futures::isTransient,
                () -> first.calls().call(addresses.getFirst(), new Admin.Init(NODES), CALL_TIMEOUT)));
    }

    /** If another program takes one first, the warm-up fails. */
    private void choosePorts() throws IOException {
        while (addresses.size() < NODES) {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
                String address = HOST + ":" + socket.getLocalPort();
                if (!addresses.contains(address)) {
                    addresses.add(address);
                }
            }
        }
    }

    private void startNode(String address, @Nullable Tls tls, long memoryBytes) throws IOException {
        DataDirectory directory =
                DataDirectory.openScratch(folder.resolve("node" + addresses.indexOf(address)), memoryBytes);
        closers.push(directory);
        closers.push(directory::closeStore);
        NettyEnvironment environment =
                new NettyEnvironment(1, tls, new NodeMemory(memoryBytes), failed::completeExceptionally);
        closers.push(environment);
        NodeConfig config = new NodeConfig(
                environment,
                directory,
                address,
                address,
                addresses,
                "",
                List.of(),
                _ -> {
                    throw new StillframeException(ErrorCode.ERR, "a scratch cluster has no collections");
                },
                this);
        Console unopened = new Console(environment, new Recorder(System::nanoTime));
        Node node = Node.start(config, Guard.withoutLog(), new Node.Watcher(_ -> {}, unopened.requestWatcher()));
        closers.push(node::close);
    }

    Client newClient(Self self) {
        NettyEnvironment environment = new NettyEnvironment(1, admin, failed::completeExceptionally);
        closers.push(environment);
        Loop loop = environment.newLoop("warm-up");
        AsyncClient client = new AsyncClient(environment, loop, ClientOptions.of(addresses), self);
        closers.push(client);
        return new Client(client, loop);
    }

    <R> R call(Client client, Call<R> call) {
        return await(client.calls().call(call, CALL_TIMEOUT));
    }

    /** Throws as soon as a node has failed. */
    void pause(Duration time) {
        await(new CompletableFuture<>().completeOnTimeout(this, time.toNanos(), TimeUnit.NANOSECONDS));
    }

    private <R> R await(CompletableFuture<R> work) {
        Futures.await(CompletableFuture.anyOf(work, failed));
        return Futures.await(work);
    }

    @Override
    public void onUnusableDisk(String evidence) {
        onCannotRun(evidence);
    }

    @Override
    public void onRemoved() {
        onCannotRun("a scratch node was removed");
    }

    @Override
    public void onCannotRun(String reason) {
        failed.completeExceptionally(new StillframeException(ErrorCode.ERR, reason));
    }

    @Override
    public void close() throws IOException {
        IOException trouble = new IOException("the scratch cluster did not close");
        while (!closers.isEmpty()) {
            try {
                closers.pop().close();
            } catch (Exception failure) {
                trouble.addSuppressed(failure);
            }
        }
        if (trouble.getSuppressed().length > 0) {
            throw trouble;
        }
    }
}
