package io.stillframe.backup.jobs.state;

import io.stillframe.archive.destination.Layout;
import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Totals;
import io.stillframe.environment.Knob;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Timestamps;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of jobs and of their checkpoints. The version of their layout is in the tables' names. */
public final class JobStore {
    private static final Knob DELETES_PER_COMMIT = Knob.limit("checkpoints deleted at once", 5_000);

    public static final String JOBS = "jobs.1";
    public static final String IDS = "job-ids.1";
    private static final String ROUND_TIME_KEY = "highest";

    record RoundTime(long timestamp) {}

    private final Term term;
    private final MetaTable<Job> jobs;
    private final MetaTable<Output> checkpoints;
    private final MetaTable<Summary> summaries;
    private final MetaTable<RoundTime> roundTimes;
    private final Counter ids;
    private final Map<Long, Totals> totalsByJob = new HashMap<>();

    public JobStore(Term term) {
        this.term = term;
        this.jobs = term.leader().table(JOBS, Job.class);
        this.checkpoints = term.leader().table("checkpoints.1", Output.class);
        this.summaries = term.leader().table("summaries.1", Summary.class);
        this.roundTimes = term.leader().table("round-time.1", RoundTime.class);
        this.ids = new Counter(term.leader(), IDS);
    }

    /** Oldest first. */
    public Collection<Job> all() {
        return jobs.rows().values();
    }

    public List<Job> unfinished() {
        return all().stream().filter(job -> !job.hasEnded()).toList();
    }

    /** For an id that an operator gave. */
    public Job require(long id) {
        Job job = find(id);
        if (job == null) {
            throw new StillframeException(ErrorCode.ERR, "there is no job " + id + "; `job list` shows them");
        }
        return job;
    }

    public @Nullable Job find(long id) {
        return jobs.get(Term.rowKey(id));
    }

    public Job newJob(Order order, Changes changes) {
        term.requireTime();
        long id = ids.next(changes);
        long time = term.time();
        String name = Layout.ID_TIME.format(Timestamps.toInstant(time))
                + tagOf(term.cluster().clusterId())
                + id;
        return new Job(id, name, order, time, Phase.PREPARING, false, Plan.Pending.NEW, null, false);
    }

    /** The highest timestamp that any round of continuous backup has read at, or 0. */
    public long roundTime() {
        RoundTime row = roundTimes.get(ROUND_TIME_KEY);
        return row == null ? 0 : row.timestamp();
    }

    public CompletableFuture<Void> raiseRoundTime(long timestamp) {
        return term.leader()
                .changes()
                .put(roundTimes, ROUND_TIME_KEY, new RoundTime(Math.max(roundTime(), timestamp)))
                .commit();
    }

    public Changes put(Job job, Changes changes) {
        return changes.put(jobs, Term.rowKey(job.id()), job);
    }

    public void delete(Job job) {
        term.leader().changes().delete(jobs, Term.rowKey(job.id())).commit();
    }

    /** Records work whose results are already durable. */
    public void checkpoint(long job, List<Output> outputs) {
        Changes changes = term.leader().changes();
        long serial = nextSerial(checkpoints, job);
        for (Output output : outputs) {
            totalsByJob.put(job, totals(job).plus(output.totals()));
            changes.put(checkpoints, keyOf(job, serial++), output);
        }
        changes.commit();
    }

    /** All of the job's finished work. The part that has been summarised does not say where it is stored. */
    public List<Output> checkpoints(long job) {
        return Stream.concat(summaries(job).stream().map(Summary::sum), checkpointRows(job).values().stream())
                .toList();
    }

    /** The checkpoints that are not in a summary, oldest first. */
    public NavigableMap<String, Output> checkpointRows(long job) {
        return checkpoints.rows(prefix(job));
    }

    public Collection<Summary> summaries(long job) {
        return summaries.rows(prefix(job)).values();
    }

    public void replaceCheckpoints(long job, Collection<String> keys, Summary summary) {
        Changes changes = term.leader().changes().put(summaries, keyOf(job, nextSerial(summaries, job)), summary);
        keys.forEach(key -> changes.delete(checkpoints, key));
        changes.commit();
    }

    /** The sum of an unfinished job's checkpoints. */
    public Totals totals(long job) {
        return totalsByJob.computeIfAbsent(
                job, _ -> checkpoints(job).stream().map(Output::totals).reduce(Totals.NONE, Totals::plus));
    }

    /** Deletes some of an ended job's checkpoints. False if none were left. */
    public boolean deleteCheckpoints(long job) {
        totalsByJob.remove(job);
        return deleteSome(checkpoints, job) || deleteSome(summaries, job);
    }

    /** Deletes those that reach into the spans, whole, so that the totals stay exact when their work is done again. */
    public void deleteCheckpointsIn(long job, List<Span> spans) {
        Predicate<Output> reaches = output ->
                output.extents().stream().anyMatch(extent -> spans.stream().anyMatch(extent.span()::overlaps));
        totalsByJob.remove(job);
        deleteAll(checkpoints, job, reaches);
        deleteAll(summaries, job, summary -> reaches.test(summary.sum()));
    }

    private <T> void deleteAll(MetaTable<T> table, long job, Predicate<T> unwanted) {
        List<String> keys = table.rows(prefix(job)).entrySet().stream()
                .filter(row -> unwanted.test(row.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        keys.stream()
                .gather(Gatherers.windowFixed((int) term.cluster().tuning().valueOf(DELETES_PER_COMMIT)))
                .forEach(some -> delete(table, some));
    }

    private void delete(MetaTable<?> table, List<String> keys) {
        Changes changes = term.leader().changes();
        keys.forEach(key -> changes.delete(table, key));
        changes.commit();
    }

    private boolean deleteSome(MetaTable<?> table, long job) {
        List<String> keys = table.rows(prefix(job)).keySet().stream()
                .limit(term.cluster().tuning().valueOf(DELETES_PER_COMMIT))
                .toList();
        if (!keys.isEmpty()) {
            delete(table, keys);
        }
        return !keys.isEmpty();
    }

    private static long nextSerial(MetaTable<?> table, long job) {
        NavigableMap<String, ?> rows = table.rows(prefix(job));
        return rows.isEmpty()
                ? 0
                : Long.parseLong(rows.lastKey().substring(prefix(job).length())) + 1;
    }

    private static String keyOf(long job, long serial) {
        return prefix(job) + Term.rowKey(serial);
    }

    /** Keeps clusters that share a collection from ever using one name. */
    public static String tagOf(String clusterId) {
        return "-%08x-".formatted(clusterId.hashCode());
    }

    private static String prefix(long job) {
        return Term.rowKey(job) + ".";
    }
}
