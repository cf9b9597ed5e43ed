package io.stillframe.backup.merge;

import io.stillframe.archive.format.MergeId;
import io.stillframe.audit.SpanRows;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaLeader;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Span;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that say how far a schedule's backups have been proved. */
public final class ProofLedger {
    /** Samples are compared within hours, so only the newest fulls can still be their chains' bases. */
    private static final int DESCENDANTS_MAX = 8;

    /**
     * One comparison of every key. It is over when no span is left.
     *
     * @param line the full that it proves, and then the newest of those that descend from it
     * @param since only samples from this time on count
     * @param provedAt every key was exported or found equal at this time or later
     */
    record Pass(List<String> line, long since, long provedAt) {
        Pass withDescendant(String id) {
            List<String> others =
                    line.stream().skip(1).filter(other -> !other.equals(id)).toList();
            List<String> next = new ArrayList<>(List.of(line.getFirst()));
            next.addAll(others.subList(Math.max(0, others.size() - DESCENDANTS_MAX), others.size()));
            next.add(id);
            return new Pass(next, since, provedAt);
        }

        boolean isProvedBy(String base) {
            return line.stream().anyMatch(id -> id.equals(base) || MergeId.isMergedFrom(base, id));
        }
    }

    /**
     * Why only an exported full will do.
     *
     * @param asOf the moment that is wrong or cannot be read
     * @param curedAt the time of the full that followed, or 0
     */
    record Doubt(String reason, long asOf, long curedAt) {}

    /** Those of all schedules. Make it once a term. */
    public static final class Tables {
        private final MetaLeader leader;
        private final MetaTable<Pass> passes;
        private final MetaTable<Doubt> doubts;
        private final MetaTable<Span> spans;

        public Tables(MetaLeader leader) {
            this.leader = leader;
            passes = leader.table("proof-passes.1", Pass.class);
            doubts = leader.table("proof-doubts.1", Doubt.class);
            spans = leader.table("unproved-spans.1", Span.class);
        }
    }

    private final MetaLeader leader;
    private final String key;
    private final MetaTable<Pass> passes;
    private final MetaTable<Doubt> doubts;
    private final SpanRows left;

    public ProofLedger(Tables tables, long schedule) {
        leader = tables.leader;
        key = Term.rowKey(schedule);
        passes = tables.passes;
        doubts = tables.doubts;
        left = new SpanRows(tables.spans, key + ".");
    }

    /** Adds to the commit that drops the schedule. */
    public void forget(Changes changes) {
        if (pass() != null || doubt() != null) {
            left.remove(Span.ALL, changes).delete(passes, key).delete(doubts, key);
        }
    }

    /** The full that the present pass is for. */
    public @Nullable String beingProved() {
        Pass pass = pass();
        return pass == null ? null : pass.line().getFirst();
    }

    @Nullable
    Pass pass() {
        return passes.get(key);
    }

    @Nullable
    Doubt doubt() {
        return doubts.get(key);
    }

    SpanRows left() {
        return left;
    }

    void begin(Pass pass) {
        left.fill(leader.changes()).put(passes, key, pass).commit();
    }

    void save(Pass pass) {
        leader.changes().put(passes, key, pass).commit();
    }

    void save(Doubt doubt) {
        leader.changes().put(doubts, key, doubt).commit();
    }

    void onEqual(Span span) {
        if (!left.overlapping(span).isEmpty()) {
            left.remove(span, leader.changes()).commit();
        }
    }
}
