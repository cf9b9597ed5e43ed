package io.stillframe.backup.jobs;

import io.stillframe.backup.work.Output;
import io.stillframe.backup.work.Totals;
import io.stillframe.meta.Changes;
import io.stillframe.meta.Table;
import io.stillframe.protocol.Timestamps;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The rows of jobs and of their checkpoints. The version of their layout is in the tables' names. */
final class JobStore {
    private static final DateTimeFormatter NAME_TIME =
            DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss").withZone(ZoneOffset.UTC);
    private static final int DELETES_PER_COMMIT = 5_000;

    private final Term term;
    private final Table<Job> jobs;
    private final Table<Output> checkpoints;
    private final Counter ids;
    private final Map<Long, Totals> totalsByJob = new HashMap<>();

    JobStore(Term term) {
        this.term = term;
        this.jobs = term.leader().table("jobs.1", Job.class);
        this.checkpoints = term.leader().table("checkpoints.1", Output.class);
        this.ids = new Counter(term.leader(), "job-ids.1");
    }

    /** Oldest first. */
    Collection<Job> all() {
        return jobs.rows().values();
    }

    List<Job> unfinished() {
        return all().stream().filter(job -> !job.hasEnded()).toList();
    }

    @Nullable
    Job find(long id) {
        return jobs.get(Term.rowKey(id));
    }

    Job newJob(Order order, Changes changes) {
        long id = ids.next(changes);
        long time = term.time();
        String name = NAME_TIME.format(Timestamps.toInstant(time)) + clusterTag() + id;
        return new Job(id, name, order, time, Phase.PREPARING, false, Plan.NONE, null, false);
    }

    /** The job that gave a backup this name, or 0 if none of this cluster's did. */
    long idIn(String name) {
        int tag = name.indexOf(clusterTag());
        String id = tag < 0 ? "" : name.substring(tag + clusterTag().length());
        return id.matches("\\d{1,18}") ? Long.parseLong(id) : 0;
    }

    long lastId() {
        return ids.last();
    }

    Changes put(Job job, Changes changes) {
        return changes.put(jobs, Term.rowKey(job.id()), job);
    }

    void delete(Job job) {
        term.leader().changes().delete(jobs, Term.rowKey(job.id())).commit();
    }

    /** Records work whose results are already durable. */
    void checkpoint(long job, Output output) {
        totalsByJob.put(job, totals(job).plus(output.totals()));
        NavigableMap<String, Output> rows = checkpointRows(job);
        long serial = rows.isEmpty()
                ? 0
                : Long.parseLong(rows.lastKey().substring(prefix(job).length())) + 1;
        term.leader()
                .changes()
                .put(checkpoints, prefix(job) + Term.rowKey(serial), output)
                .commit();
    }

    Collection<Output> checkpoints(long job) {
        return checkpointRows(job).values();
    }

    /** The sum of an unfinished job's checkpoints. */
    Totals totals(long job) {
        return totalsByJob.computeIfAbsent(
                job, _ -> checkpoints(job).stream().map(Output::totals).reduce(Totals.NONE, Totals::plus));
    }

    /** Deletes some of an ended job's checkpoints. False if none were left. */
    boolean deleteCheckpoints(long job) {
        totalsByJob.remove(job);
        List<String> keys =
                checkpointRows(job).keySet().stream().limit(DELETES_PER_COMMIT).toList();
        if (!keys.isEmpty()) {
            Changes changes = term.leader().changes();
            keys.forEach(key -> changes.delete(checkpoints, key));
            changes.commit();
        }
        return !keys.isEmpty();
    }

    private NavigableMap<String, Output> checkpointRows(long job) {
        return checkpoints.rows(prefix(job));
    }

    /** Keeps clusters that share a collection from ever using one name. */
    private String clusterTag() {
        return "-%08x-".formatted(term.cluster().clusterId().hashCode());
    }

    private static String prefix(long job) {
        return Term.rowKey(job) + ".";
    }
}
