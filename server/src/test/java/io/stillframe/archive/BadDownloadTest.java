package io.stillframe.archive;

import static io.stillframe.archive.History.full;
import static io.stillframe.archive.History.incremental;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whichever one answer of the store is wrong, every reader does what it would have done without that. */
class BadDownloadTest {
    enum Spoiling {
        WRONG_BIT,
        CUT_SHORT,
        NOT_FOUND;

        byte @Nullable [] of(byte[] answer) {
            return switch (this) {
                case WRONG_BIT -> {
                    answer[answer.length / 2] ^= 1;
                    yield answer;
                }
                case CUT_SHORT -> Arrays.copyOf(answer, answer.length / 2);
                case NOT_FOUND -> null;
            };
        }
    }

    private final MemoryDestination stored = new MemoryDestination();

    /** Some sections are too large to be fetched whole. */
    private final History history = History.random(1, 300, 6_000);

    @BeforeEach
    void backUp() {
        Archive archive = new Archive(stored, History.KEY);
        archive.ownership().claim(History.CLUSTER, false, new Random(1));
        Configuration saved = Configuration.NONE.withRanges(RangeStarts.NONE);
        BackupSpec full = new BackupSpec("full-50", History.CLUSTER, Kind.FULL, 0, 50, List.of(), saved);
        history.backUp(archive, full, incremental(50, 280), incremental(280, 300));
    }

    @ParameterizedTest
    @EnumSource
    void aRestoreGivesEveryKey(Spoiling spoiling) {
        withEachAnswerSpoilt(spoiling, archive -> {
            Chain chain = archive.state(null, null, false).chain();
            assertThat(History.drain(archive.liveKeysBesideOthers(chain, Span.ALL, 1 << 20)))
                    .isEqualTo(history.stateAt(300));
        });
    }

    @ParameterizedTest
    @EnumSource
    void aStandbyReadsPastWhatItsRangesShare(Spoiling spoiling) {
        Function<Archive, List<Version>> changes = archive -> History.drain(archive.follower()
                .changes(archive.follower().incrementals(List.of("inc-50-280", "inc-280-300")), 50, Span.ALL));
        List<Version> expected = changes.apply(new Archive(stored, History.KEY));

        withEachAnswerSpoilt(
                spoiling, archive -> assertThat(changes.apply(archive)).isEqualTo(expected));
    }

    @ParameterizedTest
    @EnumSource
    void verifyingCondemnsNothing(Spoiling spoiling) {
        withEachAnswerSpoilt(spoiling, archive -> {
            assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
            assertThat(archive.list()).hasSize(3);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aNewLogListsEveryBackup(Spoiling spoiling) {
        stored.files().keySet().removeIf(name -> name.startsWith(Layout.LOG));

        withEachAnswerSpoilt(spoiling, archive -> {
            archive.reindex();
            assertThat(archive.contents().warnings()).isEmpty();
            assertThat(archive.list()).hasSize(3);
        });
    }

    @ParameterizedTest
    @EnumSource
    void aBackupIsCompletedAndMerged(Spoiling spoiling) {
        withEachAnswerSpoilt(spoiling, archive -> {
            History.backUpExactly(archive, incremental(300, 301), List.of());
            MergedFulls.Start start = archive.merges().begin(null, 1, 0, new Random(1));
            new MergeRun(archive.merges(), requireNonNull(start.merge()), () -> 0)
                    .run(MergeRun.Part.WHOLE, Runnable::run, 0, new Random(2), _ -> {});
            assertThat(archive.chain(null).ids()).containsExactly(start.id());
        });
    }

    @ParameterizedTest
    @EnumSource
    void aHoldKeepsItsBackups(Spoiling spoiling) {
        Archive owner = new Archive(stored, History.KEY);
        history.backUp(owner, full(300));
        owner.hold("reader", History.CLUSTER, 50, Long.MAX_VALUE);

        withEachAnswerSpoilt(
                spoiling,
                archive ->
                        assertThat(History.prune(archive, History.CLUSTER, 400)).isEmpty());
    }

    /** Each run has a copy of the collection, and the next of its downloads spoilt, until a run has no such download. */
    private void withEachAnswerSpoilt(Spoiling spoiling, Consumer<Archive> use) {
        AtomicInteger untilSpoilt = new AtomicInteger(-1);
        int runs = 0;
        for (; untilSpoilt.get() < 0; runs++) {
            untilSpoilt.set(runs);
            MemoryDestination copy = new MemoryDestination();
            copy.files().putAll(stored.files());
            Destination faulty = (Destination) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Destination.class}, (proxy, method, arguments) -> {
                        if (method.getName().equals("fetch")) {
                            return InvocationHandler.invokeDefault(proxy, method, arguments);
                        }
                        Object answer = method.invoke(copy, arguments);
                        return answer instanceof byte[] bytes && untilSpoilt.getAndDecrement() == 0
                                ? spoiling.of(bytes)
                                : answer;
                    });
            use.accept(new Archive(faulty, History.KEY));
        }
        assertThat(runs).isGreaterThan(5);
    }
}
