package io.stillframe.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.protocol.Direction;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.workload.TrafficOptions.Distribution;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plants one fault at a time in a store, to show that the checks see it. */
class OperationsTest {
    private static final int KEYS = 20;

    @ParameterizedTest
    @EnumSource
    void correctStoreGivesNoWrongAnswer(Distribution distribution) throws IOException {
        assertThat(wrongAnswers(new MemoryStore(), distribution, Kind.values())).isEmpty();
    }

    @Test
    void staleReadIsCaught() throws IOException {
        MemoryStore lagging = new MemoryStore() {
            @Override
            public synchronized CompletableFuture<Version> get(Key key) {
                return getAsOf(key, Math.max(KEYS, clock - 1));
            }
        };
        assertCaught(lagging, "is stale", Kind.PUT, Kind.GET);
    }

    @Test
    void missingDamagedAndMisplacedValuesAreCaught() throws IOException {
        assertCaught(reading(_ -> null), "is missing", Kind.GET);
        assertCaught(reading(_ -> new byte[3]), "never written", Kind.GET);
        assertCaught(reading(_ -> new byte[3]), "never written", Kind.ABSENT);
        assertCaught(reading(_ -> Values.create(KEYS, Values.LOADED, 256)), "never written", Kind.GET);
    }

    @Test
    void scanThatSkipsAKeyIsCaught() throws IOException {
        MemoryStore skipping = new MemoryStore() {
            @Override
            public synchronized CompletableFuture<List<Version>> scan(Span span, Direction direction) {
                return super.scan(span, direction).thenApply(rows -> rows.subList(1, rows.size()));
            }
        };
        assertCaught(skipping, "starts a read of", Kind.SCAN);
    }

    @Test
    void readOfThePastThatSeesThePresentIsCaught() throws IOException {
        MemoryStore forgetful = new MemoryStore() {
            @Override
            public synchronized CompletableFuture<Version> getAsOf(Key key, long timestamp) {
                return get(key);
            }
        };
        assertCaught(forgetful, "has a version from", Kind.PUT, Kind.ASOF);
    }

    @Test
    void ignoredConditionIsCaught() throws IOException {
        CompletableFuture<Boolean> othersHaveWritten = new CompletableFuture<>();
        MemoryStore careless = new MemoryStore() {
            @Override
            public synchronized CompletableFuture<OptionalLong> putIfVersion(Key key, byte[] value, long timestamp) {
                return othersHaveWritten.thenCompose(_ -> put(key, value)).thenApply(OptionalLong::of);
            }
        };
        Problems problems = run(careless, Distribution.UNIFORM, Kind.CONDITIONAL);
        othersHaveWritten.complete(true);
        assertThat(problems.wrongExamples).isNotEmpty().allMatch(example -> example.contains("passed for unchanged"));
    }

    @Test
    void lostIncrementAndHalfATransferAreCaught() throws IOException {
        MemoryStore lossy = new MemoryStore() {
            @Override
            public synchronized CompletableFuture<Long> increment(Key key) {
                return completedFuture(1L);
            }

            @Override
            public synchronized CompletableFuture<List<Long>> transfer(Key from, Key to, long amount) {
                return completedFuture(List.of(-amount, 0L));
            }
        };
        assertCaught(lossy, "was incremented to 1", Kind.INCREMENT);
        assertCaught(lossy, "do not add up", Kind.TRANSFER);
    }

    @Test
    void paymentsThatAreLostOrInsertedTwiceAreCaught() throws IOException {
        MemoryStore forgetful = new MemoryStore() {
            @Override
            public synchronized CompletableFuture<OptionalLong> putIfVersion(Key key, byte[] value, long timestamp) {
                return completedFuture(OptionalLong.of(++clock));
            }

            @Override
            public synchronized CompletableFuture<Long> increment(Key key) {
                return completedFuture(1L);
            }
        };
        assertCaught(forgetful, "was inserted twice", Kind.INSERT);
        assertCaught(forgetful, "has lost its version", Kind.DELETE);
        assertCaught(forgetful, "was incremented to 1", Kind.CREDIT);
    }

    @Test
    void overdraftIsCaught() throws IOException {
        MemoryStore generous = new MemoryStore() {
            @Override
            public synchronized CompletableFuture<OptionalLong> pay(Transfer transfer) {
                return post(transfer);
            }
        };
        assertCaught(generous, "is overdrawn", Kind.CHARGE);
    }

    private static MemoryStore reading(UnaryOperator<byte[]> fault) {
        return new MemoryStore() {
            @Override
            public synchronized CompletableFuture<Version> get(Key key) {
                return super.get(key)
                        .thenApply(found -> new Version(key, found.timestamp(), fault.apply(found.value())));
            }
        };
    }

    private static void assertCaught(MemoryStore store, String problem, Kind... kinds) throws IOException {
        assertThat(wrongAnswers(store, Distribution.ZIPFIAN, kinds))
                .isNotEmpty()
                .allMatch(example -> example.contains(problem));
    }

    private static List<String> wrongAnswers(MemoryStore store, Distribution distribution, Kind... kinds)
            throws IOException {
        Problems problems = run(store, distribution, kinds);
        assertThat(problems.errorExamples).isEmpty();
        return problems.wrongExamples;
    }

    private static Problems run(MemoryStore store, Distribution distribution, Kind... kinds) throws IOException {
        WorkloadOptions data = new WorkloadOptions();
        data.keys = KEYS;
        TrafficOptions traffic = new TrafficOptions();
        traffic.distribution = distribution;
        Problems problems = new Problems();
        try (Run run = new Run(data, traffic)) {
            for (int number = 0; number < KEYS; number++) {
                store.put(run.keys.account(number), Values.create(number, Values.LOADED, data.valueBytes));
            }
            run.pastTimestamp = store.clock;
            Operations operations = new Operations(run);
            for (int i = 0; i < 5000; i++) {
                operations.start(kinds[i % kinds.length], store, () -> {}).exceptionally(failure -> {
                    problems.add(failure);
                    return null;
                });
            }
        }
        return problems;
    }
}
