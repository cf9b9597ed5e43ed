package io.stillframe.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.Positions;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fails each call to the destination in turn, both before it has its effect and after. */
class DestinationFailureTest {
    private final History history = History.random(3, 300, 20);
    private MemoryDestination destination = new MemoryDestination();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailedWriteReachesTheJobAndNoPartialBackupIsListed(boolean afterEffect) {
        failEachCall(afterEffect, archive -> history.backUp(archive, History.full(300)), archive -> {
            assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
            history.backUp(archive, History.full(300));
            assertThat(History.restore(archive, 300L)).isEqualTo(history.stateAt(300));
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInterruptedPruneLeavesEveryListedBackupWholeAndCanBeFinished(boolean afterEffect) {
        failEachCall(afterEffect, archive -> History.prune(archive, History.CLUSTER, 200), archive -> {
            assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
            History.prune(archive, History.CLUSTER, 200);
            archive.deletions().finishDeleting();
            assertThat(destination.list("data")).containsExactly("full-200", "inc-150-250");
        });
    }

    @Test
    void anOutageFailsEveryReadInsteadOfShorteningItOrPassingForDamage() {
        Consumer<Archive> readAll = archive -> {
            archive.verify(null, Runnable::run);
            archive.fingerprint(archive.chain(150L), Span.ALL, Runnable::run);
            History.drain(archive.dump("inc-150-250"));
            archive.deletions().removeLeftovers("full-200");
        };
        failEachCall(
                false,
                readAll,
                archive -> assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(250)));
    }

    @Test
    void aFailedUploadCanBeRepeated() {
        Archive archive = new Archive(destination, History.KEY);
        Version version = new Version(Key.of("k"), 1, new byte[1]);
        DataFileWriter file = archive.newFile("full-1", new Random(1));
        file.add(version);
        file.endPiece(Positions.EDGE, Positions.EDGE);
        destination.beforeEachCall(failingCall(0, new AtomicInteger()));

        assertThatThrownBy(file::upload).isInstanceOf(ArchiveException.class);
        archive.publish(History.full(1), file.upload(), new Random(2));

        assertThat(History.restore(archive, null)).containsExactly(version);
    }

    private void failEachCall(boolean afterEffect, Consumer<Archive> action, Consumer<Archive> afterwards) {
        history.backUp(new Archive(destination, null), History.full(50), History.incremental(50, 100));
        history.backUp(
                new Archive(destination, null),
                History.incremental(100, 150),
                History.full(200),
                History.incremental(150, 250));
        Map<String, byte[]> before = destination.files();
        for (int failing = 0; ; failing++) {
            destination = new MemoryDestination();
            destination.files().putAll(before);
            Consumer<MemoryDestination.Fault> inject =
                    afterEffect ? destination::afterEachCall : destination::beforeEachCall;
            AtomicInteger calls = new AtomicInteger();
            inject.accept(failingCall(failing, calls));
            Archive archive = new Archive(destination, null);

            ArchiveException failure = catchThrowableOfType(ArchiveException.class, () -> action.accept(archive));

            if (calls.get() <= failing) {
                assertThat(failure).isNull();
                assertThat(failing).isGreaterThan(2);
                return;
            }
            assertThat(failure).as("call %d", failing).isNotNull().matches(ArchiveException::isRetryable);
            inject.accept(MemoryDestination.Fault.NONE);
            afterwards.accept(archive);
        }
    }

    /** A manifest or an entry goes on failing, as does its copy, since that or a second try would hide the failure. */
    private static MemoryDestination.Fault failingCall(int failing, AtomicInteger calls) {
        List<String> failed = new ArrayList<>();
        return (_, name) -> {
            if (calls.getAndIncrement() == failing || failed.stream().anyMatch(name::startsWith)) {
                if (name.startsWith("log/") || name.startsWith("manifests/")) {
                    failed.add(name);
                }
                throw MemoryDestination.outage();
            }
        };
    }
}
