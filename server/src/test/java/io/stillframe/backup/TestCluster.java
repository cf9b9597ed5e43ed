package io.stillframe.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.Destination;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.JobInfo;
import io.stillframe.backup.api.JobKind;
import io.stillframe.backup.api.JobState;
import io.stillframe.client.AsyncClient;
import io.stillframe.client.ClientOptions;
import io.stillframe.client.ScanPage;
import io.stillframe.meta.Admin;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.SimProcess;
import io.stillframe.sim.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Whole nodes and a client in the simulator, behind calls that run it until they are answered. */
final class TestCluster {
    static final String URI = "/backups";

    private static final Duration PATIENCE = Duration.ofMinutes(5);

    final List<TestNode> nodes = new ArrayList<>();
    AsyncClient client;
    final Acknowledged acknowledged = new Acknowledged();

    private final Simulator simulator;
    private final String name;
    private final SimProcess user;
    private final Loop loop;
    private long requests;

    TestCluster(Simulator simulator, String name, int size, Destination destination) {
        this(simulator, name, size, _ -> destination);
    }

    TestCluster(Simulator simulator, String name, int size, Function<String, Destination> destinations) {
        this(simulator, name, size, destinations, Duration.ZERO, new Admin.Init());
    }

    TestCluster(
            Simulator simulator,
            String name,
            int size,
            Function<String, Destination> destinations,
            Duration wallError,
            Call<Admin.Formed> init) {
        this(simulator, name, startNodes(simulator, name, size, destinations, wallError), init);
    }

    private TestCluster(Simulator simulator, String name, List<TestNode> started, Call<Admin.Formed> init) {
        this.simulator = simulator;
        this.name = name;
        nodes.addAll(started);
        user = simulator.newMachine(name + "-user").start();
        loop = user.newLoop("client");
        call(newClient(options -> options), init);
        client = newClient(options -> options);
        until(Admin.GetStatus::new, status -> status.nodes().size() == nodes.size());
    }

    private static List<TestNode> startNodes(
            Simulator simulator,
            String name,
            int size,
            Function<String, Destination> destinations,
            Duration wallError) {
        List<String> addresses =
                IntStream.rangeClosed(1, size).mapToObj(n -> name + n + ":7000").toList();
        List<TestNode> started = addresses.stream()
                .map(address -> new TestNode(simulator, address, addresses, destinations))
                .toList();
        if (!wallError.isZero()) {
            started.forEach(node -> node.setWallError(wallError));
        }
        return started;
    }

    /** Loses every disk, and forms another cluster at the same addresses. */
    TestCluster replace(Call<Admin.Formed> init) {
        nodes.forEach(TestNode::replaceDisk);
        return formAgain(init);
    }

    TestCluster formAgain(Call<Admin.Formed> init) {
        return new TestCluster(simulator, name + "-next", nodes, init);
    }

    AsyncClient newClient(UnaryOperator<ClientOptions> options) {
        return new AsyncClient(
                user,
                loop,
                options.apply(
                        ClientOptions.of(nodes.stream().map(TestNode::address).toList())));
    }

    static Key key(int number) {
        return Key.of("key/%05d".formatted(number));
    }

    <T> T await(Supplier<CompletableFuture<T>> action) {
        CompletableFuture<T> result =
                CompletableFuture.supplyAsync(action, loop).thenCompose(Function.identity());
        simulator.await("an answer", PATIENCE, result::isDone);
        return Futures.await(result);
    }

    <R> R call(Call<R> call) {
        return call(client, call);
    }

    private <R> R call(AsyncClient caller, Call<R> call) {
        return await(() -> Futures.retry(
                loop,
                Duration.ofMinutes(1),
                Duration.ofMillis(200),
                Futures::isTransient,
                () -> caller.call(call, Duration.ofSeconds(30))));
    }

    /** Asks again and again until the answer passes. */
    <R> R until(Supplier<Call<R>> call, Predicate<R> test) {
        long deadline = simulator.nowNanos() + PATIENCE.toNanos();
        R answer = call(call.get());
        while (!test.test(answer)) {
            assertThat(simulator.nowNanos()).as("still %s", answer).isLessThan(deadline);
            simulator.runFor(Duration.ofMillis(100));
            answer = call(call.get());
        }
        return answer;
    }

    void set(String setting, String value) {
        call(new Admin.SetSetting(setting, value));
    }

    Admin.Status status() {
        return call(new Admin.GetStatus());
    }

    TestNode coordinator() {
        int leader = status().metaLeader();
        return nodes.stream().filter(node -> node.id() == leader).findFirst().orElseThrow();
    }

    /** Writes a new value to each of the first keys. */
    void load(int keys, int valueBytes) {
        write(IntStream.range(0, keys).mapToObj(TestCluster::key).toList(), valueBytes);
    }

    /** A negative size deletes. */
    void write(List<Key> keys, int valueBytes) {
        await(() -> Futures.all(keys.stream().map(key -> write(key, valueBytes)).toList()));
    }

    void splitEvery(int keys, int step) {
        call(new Admin.SplitRanges(IntStream.iterate(step, n -> n < keys, n -> n + step)
                .mapToObj(TestCluster::key)
                .toList()));
    }

    /** The live keys and their values, from one snapshot. */
    List<Version> contents() {
        List<Version> rows = new ArrayList<>();
        ScanPage page = await(() -> client.scan(Span.ALL, Request.LATEST, 1000));
        rows.addAll(page.rows());
        while (page.resume() != null) {
            ScanPage last = page;
            page = await(() -> client.scan(Span.ALL.withStart(last.resume()), last.timestamp(), 1000));
            rows.addAll(page.rows());
        }
        return Acknowledged.withoutTimestamps(rows);
    }

    long newRequestId() {
        return ++requests;
    }

    JobInfo startFull() {
        return call(new JobCalls.CreateBackup(newRequestId(), URI, null, false, JobCalls.NEWEST, false));
    }

    JobInfo startIncremental() {
        return call(new JobCalls.CreateBackup(newRequestId(), URI, null, true, JobCalls.NEWEST, false));
    }

    JobInfo startRestore(long asOf, String prefix) {
        return call(new JobCalls.StartRestore(newRequestId(), URI, null, asOf, Key.of(prefix)));
    }

    JobInfo startStandby() {
        return call(new JobCalls.StartStandby(
                new JobCalls.StartRestore(newRequestId(), URI, null, JobCalls.NEWEST, Key.EMPTY)));
    }

    JobInfo startReplace(long asOf, String prefix) {
        return call(
                new JobCalls.ReplaceKeys(new JobCalls.StartRestore(newRequestId(), URI, null, asOf, Key.of(prefix))));
    }

    JobInfo show(JobInfo job) {
        return call(new JobCalls.ShowJob(job.job()));
    }

    JobInfo until(JobInfo job, Predicate<JobInfo> test) {
        return until(() -> new JobCalls.ShowJob(job.job()), test);
    }

    JobInfo untilWaitingFor(JobInfo job, String reason) {
        return until(
                job, shown -> shown.waitingFor() != null && shown.waitingFor().contains(reason));
    }

    JobInfo ended(JobInfo job) {
        return until(job, shown -> shown.state().isFinal());
    }

    /** A former source that is promoted or restored serves only new clients until it is declared the successor, so it gets one. */
    JobInfo completed(JobInfo job) {
        JobInfo ended = ended(job);
        assertThat(ended.state()).as("%s", ended).isEqualTo(JobState.COMPLETE);
        if (ended.kind() == JobKind.RESTORE && call(new FindSuccessor()).undeclaredSince() != 0) {
            client = newClient(options -> options);
        }
        return ended;
    }

    /** Lifts the throttles from a job that must still be running. */
    JobInfo hurry(JobInfo job) {
        assertThat(show(job).state()).isEqualTo(JobState.RUNNING);
        set("export.rate", "unlimited");
        set("restore.rate", "unlimited");
        return completed(job);
    }

    private CompletableFuture<Boolean> write(Key key, int valueBytes) {
        byte[] value = valueBytes < 0 ? null : new byte[valueBytes];
        if (value != null) {
            simulator.random().nextBytes(value);
        }
        CompletableFuture<Long> stamp = value == null ? client.delete(key) : client.put(key, value);
        return stamp.thenApply(timestamp -> acknowledged.add(new Version(key, timestamp, value)));
    }
}
