package io.stillframe.backup.merge;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.Sample;
import io.stillframe.archive.SampleCheck;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.inventory.MergeProofs;
import io.stillframe.audit.SpanSet;
import io.stillframe.backup.drill.Culprit;
import io.stillframe.backup.export.DestinationCheck;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.merge.ProofLedger.Doubt;
import io.stillframe.backup.merge.ProofLedger.Pass;
import io.stillframe.backup.tasks.Answer;
import io.stillframe.backup.tasks.Crew;
import io.stillframe.backup.tasks.Spread;
import io.stillframe.backup.tasks.Task;
import io.stillframe.backup.work.JobRate;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Timestamps;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares one schedule's backups with the audit's samples, pass after pass, during one term of the metadata leader. */
public final class ChainProof {
    /** A little more than the audit takes for 40 TB on 60 nodes at its usual rate. */
    public static final Duration UNPROVED_MAX = Duration.ofDays(35);

    private static final Logger LOG = LoggerFactory.getLogger(ChainProof.class);
    /** A small cluster would otherwise read its whole collection again and again. A new full ends the wait. */
    private static final Duration PASS_EVERY = Duration.ofMinutes(5);

    private static final Duration LOOK_EVERY = Duration.ofSeconds(10);
    /** Both wait so long while nothing is written, since a bucket charges for each request. That still finds a round which is wrongly empty. */
    private static final Duration IDLE_PAUSE = Duration.ofHours(1);
    /** Long enough for a daily look at {@code status}. */
    private static final Duration CURED_NAMED_FOR = Duration.ofHours(25);
    /** Without rounds, samples wait for the next incremental. */
    private static final int SAMPLES_MAX = 16_384;

    private static final int BATCH_MAX = 256;
    private static final int REFUSALS_MAX = 3;

    private final Term term;
    private final long schedule;
    private final Crew crew;
    private final ProofLedger ledger;
    private final LongPredicate isQuietSince;
    private final Runnable onProved;
    private final SequencedSet<Sample> samples = new LinkedHashSet<>();
    private CompletableFuture<Void> comparing = CompletableFuture.allOf();
    private @Nullable String trouble;
    private int refusals;
    private boolean looking;
    private long lookAtNanos;
    private long looksAsked = 1;
    private long looksAnswered;
    private boolean closed;

    /** The schedule has saved everything up to this time, and holds the history from there on. */
    private long saved;

    public ChainProof(
            Term term, long schedule, Crew crew, ProofLedger ledger, LongPredicate isQuietSince, Runnable onProved) {
        this.term = term;
        this.schedule = schedule;
        this.crew = crew;
        this.isQuietSince = isQuietSince;
        this.onProved = onProved;
        this.ledger = ledger;
        lookAtNanos = term.cluster().loop().nanoTime();
    }

    /** Starts what is due, given the time up to which the schedule has saved everything. Call it about once a second. */
    public void advance(long saved) {
        this.saved = saved;
        Duration pause = hasLooked() && isIdle() ? IDLE_PAUSE : Duration.ZERO;
        if (!looking && term.cluster().loop().nanoTime() - lookAtNanos >= pause.toNanos()) {
            look();
        }
        Pass pass = openPass();
        if (pass != null && comparing.isDone()) {
            compare(
                    pass.since(),
                    samples.stream()
                            .filter(sample -> sample.asOf() <= saved)
                            .limit(BATCH_MAX)
                            .toList());
        }
    }

    /** The collection may have a new full. */
    public void lookSoon() {
        lookAtNanos = term.cluster().loop().nanoTime();
        looksAsked++;
    }

    /** Whether it has read the collection since it was last asked to. */
    public boolean hasLooked() {
        return looksAnswered == looksAsked;
    }

    /** Has fulls exported until there is one of this time or later. The reason follows the schedule's name in a warning. */
    public void doubt(String reason, long asOf) {
        if (!isInDoubt()) {
            LOG.error("Schedule {} {}", schedule, reason);
            ledger.save(new Doubt(reason, asOf, 0));
            samples.clear();
        }
    }

    public boolean needsExportedFull() {
        return isInDoubt() || isOverdue();
    }

    /** The age of the oldest unproved span: every key was exported or found equal since. Null before the first full. */
    public @Nullable Double unprovedSeconds() {
        Pass pass = ledger.pass();
        return pass == null
                ? null
                : (Double) (TimeUnit.NANOSECONDS.toMillis(Math.max(0, term.time() - pass.provedAt())) / 1e3);
    }

    /** Each follows the schedule's name. */
    public List<String> warnings() {
        List<String> warnings = new ArrayList<>();
        Doubt doubt = ledger.doubt();
        if (doubt != null && doubt.curedAt() == 0) {
            warnings.add(doubt.reason() + ". It exports a full instead of merging");
        } else if (doubt != null && term.time() - doubt.curedAt() < CURED_NAMED_FOR.toNanos()) {
            warnings.add(doubt.reason() + ". The moments from " + Timestamps.toInstant(doubt.curedAt())
                    + " on rest on a newly exported full");
        }
        if (isOverdue()) {
            warnings.add("has not compared all keys with the cluster for " + UNPROVED_MAX.toDays()
                    + " days, and exports a full. To avoid that, raise replication.check-rate");
        }
        if (trouble != null) {
            warnings.add("could not compare its backups with the cluster: " + trouble);
        }
        return warnings;
    }

    public void close() {
        closed = true;
        comparing.cancel(false);
    }

    /** The spans that it has no sample of. */
    List<Span> wanted() {
        if (openPass() == null || samples.size() >= SAMPLES_MAX) {
            return List.of();
        }
        SpanSet wanted = new SpanSet(ledger.left().all());
        samples.forEach(sample -> wanted.remove(sample.span()));
        return wanted.spans();
    }

    long wantedFrom() {
        Pass pass = openPass();
        return pass == null ? 0 : pass.since();
    }

    void offer(Sample sample) {
        Pass pass = openPass();
        if (pass != null
                && sample.asOf() >= pass.since()
                && samples.size() < SAMPLES_MAX
                && !ledger.left().overlapping(sample.span()).isEmpty()) {
            samples.add(sample);
        }
    }

    private void compare(long since, List<Sample> batch) {
        if (batch.isEmpty()) {
            trouble = null;
            return;
        }
        List<Task.Compare> tasks = batch.stream()
                .map(sample -> new Task.Compare(term.cluster().clusterId(), sample))
                .toList();
        comparing = new Spread(crew, tasks, JobRate.USUAL, (answer, index) -> {
                    samples.remove(batch.get(index));
                    Pass pass = openPass();
                    if (pass != null && pass.since() == since) {
                        onVerdict(pass, batch.get(index), ((Answer.Compared) answer).verdict());
                    }
                })
                .start();
        comparing.whenComplete((_, failure) -> {
            Trouble why = failure == null ? null : Trouble.of(failure);
            trouble = why == null ? null : why.reason();
            // One refusal may come of a deletion or a change of key meanwhile.
            refusals = why != null && why.fatal() ? refusals + 1 : 0;
            if (refusals > 0 && !isOver()) {
                onRefusal(requireNonNull(why));
            }
        });
    }

    private void onRefusal(Trouble why) {
        samples.clear();
        if (refusals >= REFUSALS_MAX) {
            refusals = 0;
            doubt("cannot read its backups: " + why.reason(), term.time());
        }
    }

    private void onVerdict(Pass pass, Sample sample, SampleCheck.Verdict verdict) {
        if (verdict.base() == null || !pass.isProvedBy(verdict.base())) {
            return;
        }
        if (verdict.differs()) {
            onDifference(sample);
            return;
        }
        ledger.onEqual(sample.span());
        if (ledger.left().all().isEmpty()) {
            lookSoon();
        }
    }

    /** The sample's history may have gone by now, and so may that of the moment that was the newest when the comparison began. */
    private void onDifference(Sample sample) {
        String found = "found that its backups differ from the cluster as of " + Timestamps.format(sample.asOf());
        String vague = found + ", in the keys " + sample.span();
        doubt(vague, sample.asOf());
        Culprit culprit = new Culprit(new LeaderSides(term, crew.location()));
        Futures.retry(
                        term.cluster().loop(),
                        Duration.ofMinutes(1),
                        Duration.ofSeconds(2),
                        failure -> !isOver() && !Trouble.of(failure).fatal(),
                        () -> culprit.find(sample.span(), sample.asOf())
                                .exceptionallyCompose(_ -> culprit.find(sample.span(), saved)))
                .thenAccept(what -> {
                    Doubt doubt = isOver() ? null : ledger.doubt();
                    if (what.isPresent() && doubt != null && doubt.reason().equals(vague)) {
                        LOG.error("Schedule {} {}: {}", schedule, found, what.get());
                        ledger.save(new Doubt(found + ": " + what.get(), doubt.asOf(), doubt.curedAt()));
                    }
                });
    }

    /** Records a pass that is over, and follows the collection's newest full. */
    private void look() {
        looking = true;
        long asked = looksAsked;
        lookAtNanos = term.cluster().loop().nanoTime() + LOOK_EVERY.toNanos();
        Pass pass = ledger.pass();
        Pass ended = pass != null
                        && pass.provedAt() < pass.since()
                        && ledger.left().all().isEmpty()
                        && !isInDoubt()
                ? pass
                : null;
        String clusterId = term.cluster().clusterId();
        Location location = crew.location();
        term.archives()
                .call(location, archive -> {
                    DestinationCheck.requireCollection(archive, location);
                    MergeProofs proofs = archive.merges().proofs();
                    if (ended != null) {
                        proofs.record(ended.line().getFirst());
                    }
                    return proofs.lineageUnless(
                            clusterId, pass == null ? null : pass.line().getLast());
                })
                .whenComplete((lineage, failure) -> {
                    looking = false;
                    if (failure != null || isOver()) {
                        return;
                    }
                    if (ended != null) {
                        LOG.info(
                                "Schedule {} has compared every key with its backups from {} on",
                                schedule,
                                ended.line().getFirst());
                        ledger.save(new Pass(ended.line(), ended.since(), ended.since()));
                        if (MergeId.isMerged(ended.line().getFirst())) {
                            onProved.run();
                        }
                    }
                    looksAnswered = asked;
                    lineage.ifPresent(this::follow);
                    beginIfDue();
                });
    }

    private void follow(MergeProofs.Lineage lineage) {
        Pass pass = ledger.pass();
        String newest = lineage.ids().getFirst();
        // Pruning waits for the new full's proof, and nothing for that of one which is trusted already, or borrowed.
        if (pass != null
                && (pass.line().getFirst().equals(lineage.trusted())
                        || (BorrowedId.isBorrowed(pass.line().getFirst())
                                && lineage.ids().contains(pass.line().getFirst())))) {
            begin(newest, pass.provedAt());
            return;
        }
        if (pass != null && lineage.ids().stream().anyMatch(pass::isProvedBy)) {
            ledger.save(pass.withDescendant(newest));
            return;
        }
        Doubt doubt = ledger.doubt();
        // An earlier full may be followed by the very incremental that is wrong.
        if (doubt != null && doubt.curedAt() == 0 && lineage.trustedAsOf() >= doubt.asOf()) {
            ledger.save(new Doubt(doubt.reason(), doubt.asOf(), lineage.trustedAsOf()));
        }
        begin(newest, lineage.trustedAsOf());
    }

    private void beginIfDue() {
        Pass last = ledger.pass();
        if (last != null
                && last.provedAt() >= last.since()
                && (last.line().size() > 1 || term.time() - last.since() >= PASS_EVERY.toNanos())) {
            begin(last.line().getLast(), last.provedAt());
        }
    }

    private void begin(String full, long provedAt) {
        samples.clear();
        ledger.begin(new Pass(List.of(full), Math.max(term.time(), provedAt + 1), provedAt));
    }

    private @Nullable Pass openPass() {
        return isOver() || isInDoubt() || ledger.left().all().isEmpty() ? null : ledger.pass();
    }

    /** Whether the last pass is over, and nothing has been written since it began. */
    private boolean isIdle() {
        Pass last = ledger.pass();
        return last != null && last.provedAt() >= last.since() && !isInDoubt() && isQuietSince.test(last.since());
    }

    private boolean isInDoubt() {
        Doubt doubt = ledger.doubt();
        return doubt != null && doubt.curedAt() == 0;
    }

    private boolean isOverdue() {
        Pass pass = ledger.pass();
        return pass != null && term.time() - pass.provedAt() > UNPROVED_MAX.toNanos();
    }

    private boolean isOver() {
        return closed || term.leader().ended().isDone();
    }
}
