package io.stillframe.backup.jobs;

import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.meta.Release;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields that version 0.6.0 added to a {@link Plan}. An earlier coordinator drops them when it rewrites a job, so until
 * the upgrade has ended they are also kept in a table that it leaves alone.
 */
final class PlanAdditions {
    record Added(@Nullable String collectionId, boolean mayLackKeys) {}

    private final Term term;
    private final MetaTable<Added> copies;

    PlanAdditions(Term term) {
        this.term = term;
        this.copies = term.leader().table("plan-additions.1", Added.class);
    }

    void keep(Job job, Changes changes) {
        Plan plan = job.plan();
        if (term.release() < Release.V0_6 && (plan.collectionId() != null || plan.mayLackKeys())) {
            changes.put(copies, Term.rowKey(job.id()), new Added(plan.collectionId(), plan.mayLackKeys()));
        }
    }

    /** For the start of a term, before any job is taken up. */
    void mend(JobStore store) {
        for (Job job : List.copyOf(store.all())) {
            Plan plan = mended(job);
            if (!plan.equals(job.plan())) {
                store.put(job.with(plan), term.leader().changes()).commit();
            }
        }
        for (String key : List.copyOf(copies.rows().keySet())) {
            if (term.release() >= Release.V0_6 || store.find(Long.parseLong(key)) == null) {
                term.leader().changes().delete(copies, key).commit();
            }
        }
    }

    private Plan mended(Job job) {
        Plan plan = job.plan();
        Added copy = copies.get(Term.rowKey(job.id()));
        if (copy != null) {
            return plan.into(copy.collectionId(), copy.mayLackKeys());
        }
        // An earlier coordinator planned it, and so has noted nothing.
        boolean exporting = job.kind().isBackup() && job.phase() != Phase.PREPARING && !job.hasEnded();
        return exporting && term.release() < Release.V0_5 ? plan.into(plan.collectionId(), true) : plan;
    }
}
