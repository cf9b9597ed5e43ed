package io.stillframe.meta.agent;

import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Section;
import io.stillframe.backup.work.Assignment;
import io.stillframe.backup.work.Extent;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Totals;
import io.stillframe.backup.work.Work;
import io.stillframe.backup.work.Worker;
import io.stillframe.protocol.Json;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** What all {@link StandIn}s do with the work that a job gives them. They write no files, and a round takes them no time. */
final class StandInExports implements Worker.Factory {
    /** At 31 MB/s, a node fills a file for each of four jobs in this time. */
    private static final Duration FILE_EVERY = Duration.ofSeconds(2);

    private static final int FILE_BYTES = 8 << 20;
    private static final int EXTENTS_PER_OUTPUT = 100;

    final AtomicInteger assignments = new AtomicInteger();
    final AtomicLong checkpoints = new AtomicLong();
    final AtomicLong checkpointBytes = new AtomicLong();

    /** Whether each extent of a job is a file, at that pace. Otherwise it is empty. */
    volatile boolean paced;

    @Override
    public Worker create(Work work, Assignment assignment) {
        assignments.incrementAndGet();
        return new Worker() {
            private long fileAtNanos = System.nanoTime();

            @Override
            public void advance() {
                while (!paced && assignment.queued() > 0) {
                    List<Extent> extents = Stream.generate(assignment::take)
                            .limit(Math.min(EXTENTS_PER_OUTPUT, assignment.queued()))
                            .toList();
                    assignment.finish(Output.of(extents, Totals.NONE, null));
                }
                if (assignment.queued() > 0 && System.nanoTime() - fileAtNanos > FILE_EVERY.toNanos()) {
                    fileAtNanos = System.nanoTime();
                    assignment.finish(fileOf(assignment.take()));
                }
            }

            @Override
            public int active() {
                return 0;
            }

            @Override
            public String waitingFor() {
                return null;
            }

            @Override
            public void stop() {}
        };
    }

    private Output fileOf(Extent extent) {
        String name = "data/20300105-020000-0123abcd-1/" + "0".repeat(32) + ".data";
        Section section = new Section(name, FILE_BYTES, 0, FILE_BYTES, 9_000, "0".repeat(64), 60_000, 2 * FILE_BYTES);
        Output output = new Output(
                List.of(new Piece(extent.start(), extent.end(), section)),
                new Totals(60_000, 2 * FILE_BYTES, 2 * FILE_BYTES, FILE_BYTES),
                null);
        checkpoints.incrementAndGet();
        checkpointBytes.addAndGet(Json.MAPPER.valueToTree(output).toString().length());
        return output;
    }
}
