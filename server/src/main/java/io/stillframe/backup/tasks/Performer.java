package io.stillframe.backup.tasks;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Merge;
import io.stillframe.archive.MergeSlice;
import io.stillframe.archive.MergedFulls;
import io.stillframe.archive.ReadBack;
import io.stillframe.archive.Sample;
import io.stillframe.archive.SampleCheck;
import io.stillframe.archive.copy.Transfer;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.backup.drill.Trial;
import io.stillframe.backup.drill.Trials;
import io.stillframe.backup.work.Trouble;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Does tasks on one open collection, in steps that block. Any thread may call. */
final class Performer {
    /** A task under way. One thread at a time may use it. */
    final class Run {
        private final Task task;
        private final RandomGenerator random;
        private final @Nullable Archive source;
        private @Nullable Steps steps;
        private @Nullable Answer answer;

        private Run(Task task, RandomGenerator random, @Nullable Archive source) {
            this.source = source;
            this.task = task;
            this.random = random;
        }

        /** Works through about this many bytes of keys and values, and says how many. A failure becomes the answer. */
        long advance(long bytesWanted) {
            try {
                steps = steps != null ? steps : stepsOf(task, random, source);
                long bytes = steps.advance().applyAsLong(bytesWanted);
                answer = steps.answer().get();
                return bytes;
            } catch (RuntimeException failure) {
                answer = new Answer.Failed(troubleOf(failure));
                return 0;
            }
        }

        /** Call it between steps, once nobody waits for the answer. It does not block. */
        void abandon() {
            if (steps != null && answer == null) {
                steps.abandon().run();
            }
        }

        /** Null until it has ended. */
        @Nullable
        Answer answer() {
            return answer;
        }
    }

    /** @param abandon stops what goes on by itself between steps */
    private record Steps(LongUnaryOperator advance, Supplier<@Nullable Answer> answer, Runnable abandon) {
        Steps(LongUnaryOperator advance, Supplier<@Nullable Answer> answer) {
            this(advance, answer, () -> {});
        }

        static Steps ended(Answer answer) {
            return new Steps(_ -> 0, () -> answer);
        }
    }

    private final Archive archive;
    private final long readAheadBytes;
    private final Trials trials;
    /** So that its slices share one reading of the plan and the manifests. */
    private volatile @Nullable Merge lastMerge;

    Performer(Archive archive, long readAheadBytes, Trials trials) {
        this.trials = trials;
        this.readAheadBytes = readAheadBytes;
        this.archive = archive;
    }

    /** It does not block. */
    Run start(Task task, long seed) {
        return start(task, seed, null);
    }

    /** The same with the collection that a {@link Task.Copy} reads. */
    Run start(Task task, long seed, @Nullable Archive source) {
        return new Run(task, new SplittableRandom(seed), source);
    }

    private Steps stepsOf(Task task, RandomGenerator random, @Nullable Archive source) {
        return switch (task) {
            case Task.PlanMerge plan ->
                Steps.ended(planned(archive.merges().beginFor(plan.clusterId(), plan.asOf(), 1, plan.now(), random)));
            case Task.MergeSlice(String id, long asOf, int number) -> {
                MergeSlice slice = merge(id, asOf).slice(number, readAheadBytes, random);
                yield new Steps(slice::advance, () -> slice.isDone() ? new Answer.Done() : null);
            }
            case Task.CompleteMerge(String id, long asOf, Key ranges) -> {
                // Whoever had the task before may have done it, and then the plan has gone.
                if (!archive.merges().isListed(id, asOf)) {
                    merge(id, asOf).complete(ranges == null ? null : RangeStarts.unpack(ranges), random);
                }
                yield Steps.ended(new Answer.Done());
            }
            case Task.ReadBack(String id, Span span) -> {
                ReadBack.Part part = archive.deletions().readBack(id).part(span);
                yield new Steps(part::check, () -> part.isDone() ? new Answer.Done(MergeId.isMerged(id)) : null);
            }
            case Task.Copy(String _, String id, Span span) -> {
                if (source == null) {
                    yield stepsOf(new Task.ReadBack(id, span), random, null);
                }
                Transfer transfer = Transfer.of(source, archive, id, span);
                yield new Steps(transfer::advance, () -> transfer.isDone() ? new Answer.Done() : null);
            }
            case Task.Restore(Trial trial) -> {
                Trials.Running running = trials.start(trial);
                yield new Steps(
                        _ -> 0,
                        () -> Optional.ofNullable(running.poll())
                                .map(Answer.Restored::new)
                                .orElse(null),
                        running::abandon);
            }
            case Task.Compare(String clusterId, Sample sample) -> {
                SampleCheck check = new SampleCheck(archive, clusterId, sample);
                yield new Steps(
                        check::advance,
                        () -> Optional.ofNullable(check.verdict())
                                .map(Answer.Compared::new)
                                .orElse(null));
            }
        };
    }

    private static Answer planned(MergedFulls.Start start) {
        Merge merge = start.merge();
        return merge == null
                ? new Answer.Planned(start.id(), 0, List.of(), 0, start.clusterId())
                : new Answer.Planned(merge.id(), merge.slices(), merge.slicesLeft(), merge.bytes(), start.clusterId());
    }

    private Merge merge(String id, long asOf) {
        Merge merge = lastMerge;
        if (merge == null || !merge.id().equals(id)) {
            merge = archive.merges().open(id, asOf);
            lastMerge = merge;
        }
        return merge;
    }

    /** A share that is away looks like a collection without backups, which is no ground to give anything up. */
    private Trouble troubleOf(RuntimeException failure) {
        Trouble trouble = Trouble.of(failure);
        try {
            return trouble.fatal() && !archive.exists() ? Trouble.passing(trouble.reason()) : trouble;
        } catch (ArchiveException outage) {
            return Trouble.passing(trouble.reason());
        }
    }
}
