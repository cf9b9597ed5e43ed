package io.stillframe.storage;

import static io.stillframe.storage.TestStore.key;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.storage.compact.StoreThreads;
import io.stillframe.storage.run.SegmentFolder;
import io.stillframe.storage.run.StoreSizes;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A store of format 3 or 4 keeps its oldest versions in RocksDB, and moves them into segments when it opens. */
class BaseMigrationTest {
    private static final int KEYS = 1000;
    private static final StoreSizes SIZES = new StoreSizes(16 << 10, 16 << 10, 32 << 10, 16 << 10, 256, 3);

    @Test
    void everyReadIsRightAtEveryStepThroughWritesClearsGcAndCrashes() {
        for (int seed = 0; seed < 20; seed++) {
            try (TestStore subject = new TestStore(TestStore.Kind.MEMORY)) {
                play(subject, new SplittableRandom(seed));
            }
        }
    }

    @Test
    void aMigrationThatIsCutOffAtAnyWriteGoesOnAtTheNextStart() {
        SplittableRandom random = new SplittableRandom(1);
        List<Version> old = oldVersions(random);
        MemoryEngine engine = new MemoryEngine(MemoryEngine.State.EMPTY);
        MemoryFolder folder = new MemoryFolder();
        TestStore.writeOldBase(engine, old);

        for (int crashes = 0; ; crashes++) {
            ManualRuntime runtime = new ManualRuntime();
            try (Store store =
                    new MvccStore(engine, failingAfter(crashes, folder), SIZES, new StoreThreads(runtime, runtime))) {
                assertThat(crashes).isGreaterThan(3);
                assertThat(TestStore.rowsOf(store)).isEqualTo(old);
                return;
            } catch (PowerCut _) {
                List<MemoryEngine.State> states = engine.survivableStates();
                engine = new MemoryEngine(states.get(random.nextInt(states.size())));
                folder = folder.copy();
            }
        }
    }

    private static final class PowerCut extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private static SegmentFolder failingAfter(int writes, SegmentFolder folder) {
        AtomicInteger left = new AtomicInteger(writes);
        return (SegmentFolder) Proxy.newProxyInstance(
                SegmentFolder.class.getClassLoader(), new Class<?>[] {SegmentFolder.class}, (_, method, arguments) -> {
                    Object result = method.invoke(folder, arguments);
                    if (method.getName().equals("write") && left.getAndDecrement() == 0) {
                        throw new PowerCut();
                    }
                    return result;
                });
    }

    private static List<Version> oldVersions(SplittableRandom random) {
        return IntStream.range(0, KEYS)
                .mapToObj(number -> new Version(key(number), 1 + number % 7, TestStore.noise(random, 200)))
                .toList();
    }

    private static void play(TestStore subject, SplittableRandom random) {
        Model model = new Model();
        List<Version> old = oldVersions(random);
        old.forEach(model::put);
        subject.reopenWithOldBase(old);

        long now = 10;
        for (int step = 0; step < 40; step++) {
            int number = random.nextInt(KEYS);
            Version version = new Version(key(number), ++now, random.nextBoolean() ? null : new byte[10]);
            Store.Batch batch = subject.store.batch();
            if (random.nextInt(5) == 0) {
                Span span = new Span(key(number), key(number + 20));
                batch.clear(span);
                model.clear(span);
            }
            batch.put(version);
            batch.commit();
            model.put(version);
            subject.store.raiseGcThreshold(now - random.nextInt(3));
            if (random.nextInt(5) == 0) {
                subject.store.flush();
                subject.runtime.runTasks(random.nextInt(3));
                subject.crashAndReopen(random);
            }
            subject.runtime.runTasks(random.nextInt(4));

            assertThat(subject.read(Selection.stateAt(now))).isEqualTo(model.read(Span.ALL, Selection.stateAt(now)));
            Key probed = key(random.nextInt(KEYS));
            assertThat(subject.store.latest(probed).value())
                    .isEqualTo(model.get(probed, now).value());
        }

        subject.store.flush();
        subject.collectThrough(now + Duration.ofDays(1).toNanos());
        assertThat(subject.hasOldBase()).isFalse();
        assertThat(subject.rows()).isEqualTo(model.read(Span.ALL, Selection.stateAt(now)));
    }
}
