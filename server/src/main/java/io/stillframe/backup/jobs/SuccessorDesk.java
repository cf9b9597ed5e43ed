package io.stillframe.backup.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.function.Predicate.not;

import io.stillframe.archive.Archive;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.SuccessorClaims;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.jobs.ledger.ClusterRole;
import io.stillframe.backup.jobs.ledger.Ledger;
import io.stillframe.backup.jobs.ledger.Ledger.Source;
import io.stillframe.backup.jobs.ledger.OwnerWatch;
import io.stillframe.backup.jobs.state.Job;
import io.stillframe.backup.jobs.state.JobStore;
import io.stillframe.backup.jobs.state.Term;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.environment.Feature;
import io.stillframe.history.Birth;
import io.stillframe.history.Branches;
import io.stillframe.meta.Changes;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.FindOrigin;
import io.stillframe.protocol.Origin;
import io.stillframe.protocol.StillframeException;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes the operator's word that this cluster is the successor of the one that it was restored from, and tells clients. */
final class SuccessorDesk {
    private static final Logger LOG = LoggerFactory.getLogger(SuccessorDesk.class);
    private static final String KEY = "last";
    private static final Duration CLAIM_TIMEOUT = Duration.ofSeconds(5);

    private final Term term;
    private final JobStore store;
    private final Ledger ledger;

    private final MetaTable<Boolean> owed;

    /** Whether the cluster has taken a declaration that the collection has not. */
    private boolean isClaimOwed;

    SuccessorDesk(Term term, JobStore store, Ledger ledger) {
        this.term = term;
        this.store = store;
        this.ledger = ledger;
        owed = term.leader().table("owed-claim.1", Boolean.class);
        isClaimOwed = Boolean.TRUE.equals(owed.get(KEY));
    }

    void open() {
        term.leader().handle(FindOrigin.class, _ -> completedFuture(findOrigin()));
        term.leader().handle(RecoveryCalls.DeclareSuccessor.class, this::declare);
        term.leader().repeat(SuccessorWatch.PERIOD, this::makeOwedClaim);
    }

    /** The former cluster may run on, and stops only for a claim. Any rival's does as well, so it replaces none. */
    private void makeOwedClaim() {
        Source row = foreignSource();
        if (isClaimOwed && row != null && row.successor() && ledger.role() instanceof ClusterRole.Serving) {
            claim(row, new RecoveryCalls.DeclareSuccessor(false));
        }
    }

    /** It is committed before the declaration. A leader of 0.8.0 would leave the row out of date. */
    private void setOwed(boolean isOwed) {
        if (isOwed != isClaimOwed && term.cluster().has(Feature.CLUSTER_ROLES)) {
            term.leader().changes().put(owed, KEY, isOwed).commit();
        }
        isClaimOwed = isOwed;
    }

    /** A cluster that has been succeeded itself leads no client to it. */
    private FindOrigin.Reply findOrigin() {
        Source row = foreignSource();
        return row == null || !ledger.role().kind().takesClients()
                ? FindOrigin.Reply.NONE
                : new FindOrigin.Reply(
                        row.successor() ? originOf(row) : null,
                        row.restoredFrom(),
                        ledger.forks().bornAt());
    }

    /** A word given in advance would still stand when the standby is promoted for a drill. */
    private CompletableFuture<Origin> declare(RecoveryCalls.DeclareSuccessor call) {
        Source row = foreignSource();
        if (row == null) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "no restore of all keys from another cluster's backups is complete on this one, so it is the successor of none. Check --addr, wait for the restore, or promote the standby");
        }
        requireServing(call);
        Location collection = collectionOf(row);
        CompletableFuture<?> watched = collection != null && call.takeOver() && !call.force() && !call.undo()
                ? new OwnerWatch(term, ledger, collection).requireNoneSeen()
                : CompletableFuture.allOf();
        return watched.thenCompose(_ -> claim(row, call)).thenCompose(rival -> {
            if (rival.isPresent() && !call.undo()) {
                throw new StillframeException(
                        ErrorCode.ERR,
                        "cluster " + rival.get()
                                + " has been declared the successor already. Run `stillframe declare-successor --undo` there or, if it is gone, add --take-over");
            }
            if (!row.equals(ledger.source())) {
                throw new StillframeException(ErrorCode.ERR, "another restore has ended meanwhile. Repeat the command");
            }
            requireServing(call);
            Changes changes = ledger.noteDeclared(
                    row, !call.undo(), collectionOf(row), term.leader().changes());
            return (call.undo() ? changes.commit() : ledger.clusterFence().admitEarlierClients(changes))
                    .thenApply(_ -> originOf(row));
        });
    }

    /** Releases before 0.8.1 also noted a restore of the cluster's own backups. */
    private @Nullable Source foreignSource() {
        Source row = ledger.source();
        return row == null || row.restoredFrom().equals(term.cluster().clusterId()) ? null : row;
    }

    private void requireServing(RecoveryCalls.DeclareSuccessor call) {
        ClusterRole role = ledger.role();
        if (!call.undo() && !(role instanceof ClusterRole.Serving || role instanceof ClusterRole.Paused)) {
            throw new StillframeException(
                    ErrorCode.ERR,
                    "this cluster serves no keys, so it can take no other's place. Check --addr, and see `stillframe status`");
        }
    }

    /**
     * Tells the collection that was restored, and gives any other cluster that has the claim there. The disaster may have
     * taken the collection too, but only the operator can tell that from an outage which hides a rival.
     */
    private CompletableFuture<Optional<String>> claim(Source row, RecoveryCalls.DeclareSuccessor call) {
        Location collection = collectionOf(row);
        String own = term.cluster().clusterId();
        // A claim from before the former cluster last became the source has had its day.
        long formerBornAt = new Branches(
                        row.restoredFrom(), term.leader().settings().branches())
                .birthBy(row.asOf())
                .map(Birth::at)
                .orElse(0L);
        long bornAt = ledger.forks().bornAt();
        List<String> rivals = new CopyOnWriteArrayList<>();
        CompletableFuture<Optional<String>> claimed = collection == null
                ? Futures.failed(ErrorCode.ERR, "the collection that was restored is no longer on record")
                : term.archives().callWithin(CLAIM_TIMEOUT, "the claim", collection, archive -> {
                    requireRestored(archive, collection, row.restoredFrom());
                    SuccessorClaims.Claim standing = archive.successorClaims(row.restoredFrom())
                            .change(present -> {
                                if (call.undo()) {
                                    return Optional.of(SuccessorClaims.Claim.NONE)
                                            .filter(_ -> own.equals(present.successor()));
                                }
                                Optional<String> rival = Optional.ofNullable(present.successor())
                                        .filter(not(own::equals))
                                        .filter(_ -> present.forkedAt() == null || present.forkedAt() >= formerBornAt);
                                rival.ifPresent(rivals::add);
                                // Also over its own, since a former cluster that has been opened again heeds only later
                                // claims.
                                return Optional.of(SuccessorClaims.Claim.of(own, row.asOf())
                                                .bornAt(bornAt))
                                        .filter(_ -> rival.isEmpty() || call.takeOver());
                            });
                    return Optional.ofNullable(standing.successor());
                });
        return claimed.thenApply(successor -> {
                    setOwed(false);
                    return successor.filter(not(own::equals));
                })
                .exceptionally(failure -> {
                    if (!call.undo() && !call.takeOver()) {
                        throw new StillframeException(
                                ErrorCode.ERR,
                                "no claim could be made in the collection, so another cluster may be the successor already: %s. Repeat the command once the collection can be written or, if you know that there is no other, add --take-over"
                                        .formatted(Trouble.of(failure).reason()));
                    }
                    LOG.warn("The collection could not be told about the succession: {}", Futures.messageOf(failure));
                    setOwed(!call.undo());
                    return Optional.empty();
                })
                .thenCompose(refusing -> rivals.isEmpty() || !call.takeOver() || call.undo()
                        ? completedFuture(refusing)
                        : ledger.forks().learnOfRival(rivals.getLast()).thenApply(_ -> refusing));
    }

    /** A share that is not mounted looks empty, and would take a claim that no rival sees. */
    private static void requireRestored(Archive archive, Location collection, String formerCluster) {
        String expected = collection.id();
        boolean isThere = expected == null
                ? archive.contents().newestAsOf(formerCluster) > 0
                : expected.equals(archive.ownership().collectionId());
        if (!isThere) {
            throw ArchiveException.refused("the collection that was restored is not at " + collection.uri() + " now");
        }
    }

    private @Nullable Location collectionOf(Source row) {
        Job restore = store.find(row.job());
        return row.collection() != null || restore == null
                ? row.collection()
                : restore.expectedCollection().withKeyFile(null);
    }

    private Origin originOf(Source row) {
        return new Origin(term.cluster().clusterId(), row.restoredFrom(), row.asOf());
    }
}
