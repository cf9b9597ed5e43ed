package io.stillframe.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleOptions;
import io.stillframe.protocol.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Once a command has ended a schedule's right to prune, nothing more goes by it. Options are JSON, with ' for ". */
class StoppedPruningTest extends ClusterFixture {
    private static final String FAR = "/far";

    enum Stop {
        PAUSE,
        DROP,
        ALTER
    }

    private final MemoryDestination far = new MemoryDestination();
    private boolean inCopy;

    static Stream<Arguments> cases() {
        return Stream.of(
                Arguments.of(Stop.PAUSE, false, false),
                Arguments.of(Stop.PAUSE, true, true),
                Arguments.of(Stop.DROP, false, true),
                Arguments.of(Stop.ALTER, true, false));
    }

    /** The worker stalls, and with it perhaps its whole node. It goes on before that node's loops do. */
    @ParameterizedTest
    @MethodSource("cases")
    void aPruningThatHasStalledDeletesNothing(Stop stop, boolean ofCopy, boolean newLeader) {
        begin(ofCopy);
        List<BackupSummary> listed = new ArrayList<>();
        AtomicBoolean struck = new AtomicBoolean();
        place().afterEachCall((_, name) -> {
            if (name.endsWith(".chosen") && !struck.getAndSet(true)) {
                // No other pruning can read anything back meanwhile.
                place().beforeEachCall((operation, file) -> {
                    if (operation == Operation.READ && file.endsWith(".data")) {
                        throw MemoryDestination.outage();
                    }
                });
                if (newLeader) {
                    cluster.coordinator().pause(Duration.ofSeconds(60));
                    pass(10);
                }
                stop(stop);
                listed.addAll(listed());
                place().beforeEachCall(MemoryDestination.Fault.NONE);
            }
        });

        keepLittle();
        pass(80);

        assertThat(listed).hasSizeGreaterThan(5);
        assertThat(listed()).containsAll(listed);
    }

    @ParameterizedTest
    @MethodSource("cases")
    void anEntryThatTheStoreTakesLateDeletesNothing(Stop stop, boolean ofCopy, boolean newLeader) {
        begin(ofCopy);
        MemoryDestination place = place();
        Map<String, byte[]> onItsWay = new TreeMap<>();
        place.afterEachCall((operation, name) -> {
            byte[] content =
                    operation == Operation.PUT_IF_ABSENT ? place.files().get(name) : null;
            if (content != null
                    && name.startsWith("log/")
                    && new String(content, UTF_8).contains("\"change\":\"delete\"")) {
                onItsWay.put(name, place.files().remove(name));
                place.beforeEachCall((_, _) -> {
                    throw MemoryDestination.outage();
                });
                throw MemoryDestination.outage();
            }
        });
        keepLittle();
        simulator.await("a deletion", Duration.ofMinutes(1), () -> !onItsWay.isEmpty());
        place.afterEachCall(MemoryDestination.Fault.NONE);
        if (newLeader) {
            cluster.coordinator().cutPower();
        }

        assertThatThrownBy(() -> stop(stop)).hasMessageContaining("may still take effect");

        place.beforeEachCall(MemoryDestination.Fault.NONE);
        stop(stop);
        List<BackupSummary> listed = listed();
        onItsWay.forEach(place::putIfAbsent);
        pass(60);
        assertThat(listed).hasSizeGreaterThan(5);
        assertThat(listed()).containsAll(listed);
    }

    @Test
    void aScheduleThatIsDeletingNothingCanBePausedInAnOutage() {
        begin(false);
        keepLittle();
        pass(33);
        assertThat(listed()).hasSizeLessThan(5);
        beginOutage();
        cluster.coordinator().cutPower();

        assertThat(cluster.call(new ScheduleCalls.PauseSchedule(1)).paused()).isTrue();
    }

    private void begin(boolean ofCopy) {
        inCopy = ofCopy;
        cluster = new TestCluster(simulator, "c", 3, uri -> uri.equals(FAR) ? far : destination);
        cluster.load(20, 40);
        ScheduleOptions options =
                ScheduleOptions.DEFAULTS.with(parse("'full': '*/10 * * * * *', 'policy': {'copy': {'uri': '/far'}}"));
        cluster.call(new ScheduleCalls.AddSchedule(cluster.newRequestId(), TestCluster.URI, false, options));
        pass(75);
    }

    private void keepLittle() {
        keep(Duration.ofSeconds(10));
    }

    private void keep(Duration age) {
        String keep = "'keep_nanos': " + age.toNanos();
        cluster.call(new ScheduleCalls.AlterSchedule(
                1, parse(inCopy ? "'policy': {'copy': {'retention': {" + keep + "}}}" : keep)));
    }

    private void stop(Stop stop) {
        switch (stop) {
            case PAUSE -> cluster.call(new ScheduleCalls.PauseSchedule(1));
            case DROP -> cluster.call(new ScheduleCalls.DropSchedule(1));
            case ALTER -> keep(Duration.ofDays(1));
        }
    }

    private MemoryDestination place() {
        return inCopy ? far : destination;
    }

    private List<BackupSummary> listed() {
        return new Archive(place().withoutFaults(), null).list();
    }

    private static ObjectNode parse(String fields) {
        return Json.fromBytes(("{" + fields.replace('\'', '"') + "}").getBytes(UTF_8), ObjectNode.class);
    }
}
