package io.stillframe.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.format.VersionSource;
import io.stillframe.backup.restore.ParcelCalls.IngestParcel;
import io.stillframe.backup.work.Blocking;
import io.stillframe.backup.work.CollectionThreads;
import io.stillframe.environment.CargoBuffers;
import io.stillframe.governor.Flow;
import io.stillframe.meta.Cluster;
import io.stillframe.mvcc.VersionView;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.range.ParcelPost;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.Simulator;
import io.stillframe.storage.run.ParcelWriter;
import io.stillframe.storage.run.StoreSizes;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ParcelFeedTest {
    private static final int ROWS = 200;
    private static final RangeDescriptor RANGE = new RangeDescriptor(1, 1, Span.ALL, List.of(1), List.of(), false);

    private final Simulator simulator = new Simulator(1);
    private final Loop loop = simulator.newMachine("a").start().newLoop("jobs");
    private int actionsUntilRefusal;
    private int committedRows;

    static IntStream actions() {
        return IntStream.range(0, 80);
    }

    /** Whoever goes on from there would lose rows if it were more, and write some twice if it were less. */
    @ParameterizedTest
    @MethodSource("actions")
    void itReportsExactlyWhatWasCommittedWhicheverActionIsRefused(int refused) {
        actionsUntilRefusal = refused;
        SpanWriter feed = new ParcelFeed(
                new ParcelCourier(cluster(), post(), new SplittableRandom(1), 1),
                new Blocking(new CollectionThreads(loop, () -> loop), "backups"),
                new Throttle(Flow.unlimited()),
                _ -> new Rows(),
                Span.ALL);

        long reportedRows = 0;
        int resume = 0;
        while (resume < ROWS) {
            CompletableFuture<SpanWriter.Step> step = feed.next(1000);
            for (int turn = 0; turn < 100 && !step.isDone(); turn++) {
                simulator.runFor(Duration.ofMillis(1));
            }
            if (step.isCompletedExceptionally()) {
                break;
            }
            reportedRows += step.resultNow().committed().versions();
            resume = step.resultNow().resume() == null
                    ? ROWS
                    : numberOf(step.resultNow().resume());
        }

        simulator.runFor(Duration.ofSeconds(1));
        assertThat(reportedRows).isEqualTo(committedRows).isEqualTo(resume);
        assertThat(resume == ROWS || actionsUntilRefusal < 0)
                .as("only a refusal stops it")
                .isTrue();
    }

    private static int numberOf(Key key) {
        return key.isEmpty() ? 0 : ByteBuffer.wrap(key.bytes()).getInt();
    }

    private void act() {
        if (actionsUntilRefusal-- == 0) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "refused");
        }
    }

    private Cluster cluster() {
        return fake(
                Cluster.class,
                (_, method, arguments) -> method.getName().equals("loop")
                        ? loop
                        : Futures.delay(loop, Duration.ofMillis(10)).thenRun(() -> {
                            act();
                            if (arguments[1] instanceof IngestParcel call) {
                                committedRows += numberOf(call.parcel().span().end())
                                        + 1
                                        - numberOf(call.parcel().span().start());
                            }
                        }));
    }

    private ParcelPost post() {
        CargoBuffers buffers = new CargoBuffers();
        return fake(ParcelPost.class, (_, method, _) -> switch (method.getName()) {
            case "buffers" -> buffers;
            case "newWriter" -> new ParcelWriter(1, new byte[1], new StoreSizes(0, 0, 0, 4000, 500, 1));
            default -> {
                act();
                yield new ParcelPost.Delivery(new Route(RANGE, 1, 1), RANGE.voters());
            }
        });
    }

    private static <T> T fake(Class<T> type, InvocationHandler answers) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, answers));
    }

    private static final class Rows implements VersionSource {
        private int next;

        @Override
        public VersionView peek() {
            byte[] row = new byte[100];
            new SplittableRandom(next).nextBytes(row);
            VersionView view = new VersionView();
            view.setKey(ByteBuffer.wrap(row).putInt(next).array(), 0, Integer.BYTES);
            view.setRest(1, Integer.BYTES, row.length - Integer.BYTES, Version.NEVER);
            return next < ROWS ? view : null;
        }

        @Override
        public VersionView take() {
            VersionView view = peek();
            next++;
            return view;
        }

        @Override
        public void offerTo(Predicate<VersionView> taker) {
            while (hasNext() && taker.test(peek())) {
                next++;
            }
        }
    }
}
