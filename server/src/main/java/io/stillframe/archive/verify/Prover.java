package io.stillframe.archive.verify;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.LostWrites;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Fingerprint;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.MergeId;
import io.stillframe.archive.format.RecordedFingerprints;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows, without the cluster and however much later, that backups hold what the cluster held.
 *
 * <p>Checksums prove only that files are as they were written. A key that the export never saw needs a second reading of
 * the cluster to show up. A schedule leaves one for free: its incrementals run past each full, so the state at that time
 * was read twice, in different ways. A fingerprint that the cluster recorded is another. See journal/lasting-proof.md.
 */
public final class Prover {
    private final RecordedFingerprints recorded;
    private final Function<Chain, Fingerprint> hasher;
    private final Function<Chain, Fingerprint> expiredDuringRollbacks;
    private final RestorableTimes timeline;
    private final LostWrites lost;
    private final Map<String, Manifest> manifests = new HashMap<>();
    private final Map<String, BackupSummary> summaries = new HashMap<>();
    private final Map<Manifest, Fingerprint> ofFulls = new HashMap<>();

    /** The hasher reads a whole chain. Only these backups count as witnesses. */
    public Prover(
            RecordedFingerprints recorded,
            Function<Chain, Fingerprint> hasher,
            Function<Chain, Fingerprint> expiredDuringRollbacks,
            Collection<Manifest> backups,
            LostWrites lost,
            Keyring keys) {
        this.lost = lost;
        this.recorded = recorded;
        this.hasher = hasher;
        this.expiredDuringRollbacks = expiredDuringRollbacks;
        backups.forEach(backup -> {
            manifests.put(backup.id(), backup);
            summaries.put(backup.id(), BackupSummary.of(backup, keys));
        });
        timeline = new RestorableTimes(List.copyOf(summaries.values()));
    }

    /** Whether to {@link #add} each section's hash while the backup is being read anyway. */
    boolean wantsHashesOf(Manifest backup) {
        return backup.kind() == Kind.FULL && chainWithout(backup) != null;
    }

    void add(Manifest full, Fingerprint section) {
        ofFulls.merge(full, section, Fingerprint::plus);
    }

    /** Throws if the backup differs from a witness. The listener hears of the others that were read for it. */
    List<Proof> prove(Manifest backup, Consumer<Chain> onRead) {
        Fingerprint ofCluster = recorded.find(backup);
        Chain earlier = backup.kind() == Kind.FULL ? chainWithout(backup) : null;
        Chain own = ofCluster == null && earlier == null ? null : chainOf(backup);
        if (own == null) {
            return List.of();
        }
        onRead.accept(own);
        Fingerprint held = earlier != null ? ofFulls.getOrDefault(backup, Fingerprint.EMPTY) : hasher.apply(own);
        List<Proof> proofs = new ArrayList<>();
        if (ofCluster != null) {
            if (!held.equals(ofCluster)
                    && Stream.of(own, earlier, chainFromBeforeRollbacks(backup))
                            .filter(Objects::nonNull)
                            .noneMatch(chain -> countsExpiredKeys(ofCluster, held, chain, onRead))) {
                boolean expiredKeysAreGone =
                        backup.restoresAt(backup.asOf()).anyMatch(restore -> restore.replaced() != null)
                                && chainFromBeforeRollbacks(backup) == null;
                if (expiredKeysAreGone && ofCluster.keys() > held.keys()) {
                    throw ArchiveException.refused(
                            "backup %s cannot be compared with its fingerprint, which counts %d more keys. Version 0.7.0 counted those that expired during a rollback, and the backups from before it were not read. Take a full backup, and keep these"
                                    .formatted(backup.id(), ofCluster.keys() - held.keys()));
                }
                throw mismatch(backup, held, ofCluster, "the cluster had");
            }
            proofs.add(new Proof(backup.id(), held.hex(), held.keys(), Proof.Witness.CLUSTER));
        }
        if (earlier != null) {
            onRead.accept(earlier);
            String witness = "the backups from " + earlier.ids().getFirst() + " to "
                    + earlier.backups().getLast().id() + " give";
            Fingerprint ofEarlier = hasher.apply(earlier);
            if (!held.equals(ofEarlier)) {
                throw mismatch(backup, held, ofEarlier, witness);
            }
            // A merge that differs from its inputs is wrong. One that equals them has their errors too.
            if (!MergeId.isMerged(backup.id())) {
                proofs.add(new Proof(backup.id(), held.hex(), held.keys(), Proof.Witness.EARLIER_BACKUPS));
            }
        }
        return proofs;
    }

    /** Version 0.7.0 also hashed the keys that expired during a rollback. A merged full leaves them to its inputs. */
    private boolean countsExpiredKeys(Fingerprint ofCluster, Fingerprint held, Chain chain, Consumer<Chain> onRead) {
        if (chain.backups().getLast().restoresAt(chain.asOf()).findAny().isEmpty()) {
            return false;
        }
        onRead.accept(chain);
        return held.plus(expiredDuringRollbacks.apply(chain)).equals(ofCluster);
    }

    private @Nullable Chain chainOf(Manifest backup) {
        BackupSummary own = summaryOf(backup);
        return opened(backup.startsChain() ? new ChainOutline(List.of(own), backup.asOf()) : timeline.chainTo(own));
    }

    private @Nullable Chain chainFromBeforeRollbacks(Manifest backup) {
        BackupSummary own = summaryOf(backup);
        return opened(timeline.only(other -> !other.startsChain()
                        || Objects.requireNonNull(manifests.get(other.id()))
                                .restoresAt(other.asOf())
                                .findAny()
                                .isEmpty())
                .chainTo(own.clusterId(), own.encrypted(), own.asOf()));
    }

    private @Nullable Chain chainWithout(Manifest full) {
        return full.borrows() || full.restoreOfAllKeysAt(full.asOf()).isPresent()
                ? null
                : opened(lost.chainAround(summaryOf(full), timeline));
    }

    private BackupSummary summaryOf(Manifest backup) {
        return Objects.requireNonNull(summaries.get(backup.id()));
    }

    private @Nullable Chain opened(@Nullable ChainOutline route) {
        ChainOutline whole = route == null ? null : route.completedBy(timeline::lentTo);
        return whole == null ? null : new Chain(whole, backup -> Objects.requireNonNull(manifests.get(backup.id())));
    }

    private static ArchiveException mismatch(Manifest backup, Fingerprint held, Fingerprint expected, String witness) {
        return ArchiveException.refused(
                "backup %s restores %d keys with the fingerprint %s, but %s %d with %s. Take a full backup, and keep these"
                        .formatted(backup.id(), held.keys(), held.hex(), witness, expected.keys(), expected.hex()));
    }
}
