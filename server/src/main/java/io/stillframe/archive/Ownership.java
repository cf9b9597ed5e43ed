package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupRejected;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.KeySource;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.CollectionState.Source;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.log.Entry;
import io.stillframe.archive.prune.Eraser;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who may write to a collection, and with which key.
 *
 * <p>The first writer fixes both, and a plain collection stays plain. From then on another cluster, another key or a forgotten one is refused before a byte
 * is written, and again by the entry that publishes a backup, since the owner may have changed during the job. A collection from before
 * identities gets the one that its backups imply. journal/collection-identity.md has the options that lost.
 */
public final class Ownership {
    private static final String TO_ENCRYPT =
            "To start encrypting, back up to a new collection with --key-file, and delete the plain one when it is no longer needed";

    /** Why a change of key needs the present one. */
    public static final String NO_FIRST_KEY =
            "give the present key with --key-file. A collection without a key cannot be given one. " + TO_ENCRYPT;

    private final Identities identities;
    private final Keyring keys;
    private final Inventory inventory;
    private final Eraser eraser;
    private final BooleanSupplier upgraded;

    Ownership(Identities identities, Keyring keys, Inventory inventory, Eraser eraser, BooleanSupplier upgraded) {
        this.identities = identities;
        this.keys = keys;
        this.inventory = inventory;
        this.eraser = eraser;
        this.upgraded = upgraded;
    }

    /** The same under every name of the collection. Null until somebody has claimed it. */
    public @Nullable String collectionId() {
        Identity identity = inventory.log().identity();
        return identity == null ? null : identity.id();
    }

    /** The id of the key that opens every backup. Null if they are not encrypted. */
    public @Nullable String keyId() {
        Identity identity = inventory.log().identity();
        return identity == null ? null : identity.keyId();
    }

    /** Whether the cluster may delete by itself. It waits for a log, and deletes nothing in another's collection. */
    static boolean mayDelete(CollectionState now, String clusterId) {
        Identity identity = now.entry().identity();
        return now.source() != Source.NO_LOG_YET
                && (identity == null || identity.owner().equals(clusterId));
    }

    /** The cluster that owns it, if that is another. */
    public Optional<String> successorOf(String clusterId) {
        return Optional.ofNullable(inventory.log().identity())
                .map(Identity::cluster)
                .filter(owner -> !owner.equals(clusterId));
    }

    /** Empty if the collection is this cluster's, or nobody's. The test says whether an id is that of a cluster's job. */
    public Optional<OwnerSigns> signsOfAnotherOwner(String clusterId, long now, BiPredicate<String, String> isJobOf) {
        return OwnerSigns.read(inventory, clusterId, now, isJobOf);
    }

    /** Whether the collection is the cluster's, and yet a write from this node fails. Another's is not written to. */
    public boolean isReadOnlyFor(String clusterId, int node) {
        return successorOf(clusterId).isEmpty() && !identities.takesWritesOf(node);
    }

    /** Refuses any key but that of new backups, and none if they have one. */
    public void requirePresentKey() {
        Optional.ofNullable(inventory.log().identity()).ifPresent(this::requireKey);
    }

    /** Refuses unless the cluster could start a backup with this key. It writes nothing. */
    public void requireMayWrite(String clusterId) {
        Identity identity = inventory.log().identity();
        if (identity != null) {
            requireOwner(identity, clusterId);
            requireKey(identity);
        }
    }

    /**
     * Makes sure that the cluster may start a backup, and returns the collection's id. After a take-over the former
     * owner's backups stay, and it can complete no more.
     */
    public String claim(String clusterId, boolean takeOver, RandomGenerator random) {
        return change(clusterId, random, () -> {}, identity -> claimed(identity, clusterId, takeOver));
    }

    /** Like {@link #claim}, but where no identity is seen, the check must pass before one is written. */
    void claimExisting(String clusterId, RandomGenerator random, Runnable requireMounted) {
        change(clusterId, random, requireMounted, identity -> claimed(identity, clusterId, false));
    }

    /** Afterwards the new key alone opens every encrypted backup. It may be repeated. Returns the collection's id. */
    public String changeKey(String clusterId, EncryptionKey next, @Nullable String nextFile, RandomGenerator random) {
        EncryptionKey old = keys.given();
        if (old == null) {
            throw ArchiveException.refused(NO_FIRST_KEY);
        }
        return change(clusterId, random, () -> {}, identity -> {
            requireOwner(identity, clusterId);
            boolean changed = next.id().equals(identity.keyId());
            if (!changed) {
                requireKey(identity);
            } else if (identity.hadKey(old.id())) {
                return identity;
            }
            Map<String, EncryptionKey> earlier = new TreeMap<>(Map.of(old.id(), old));
            identity.openEarlierKeys(changed ? next : old).forEach(key -> earlier.put(key.id(), key));
            earlier.remove(next.id());
            return identity.withKeys(next, nextFile, earlier.values());
        });
    }

    /** Whether new backups are to be encrypted with the given key. */
    public boolean hasGivenKey() {
        Identity identity = inventory.log().identity();
        return identity != null && Objects.equals(identity.keyId(), keys.givenId());
    }

    /**
     * Empty if the given key is the present one, or never was the collection's.
     *
     * @param keyAt reads the key at a {@linkplain KeySource place}
     */
    public Optional<KeyChange> keyChange(Function<String, EncryptionKey> keyAt) {
        Identity identity = inventory.log().identity();
        if (identity == null
                || identity.keyId() == null
                || (keys.given() != null && !identity.hadKey(keys.givenId()))) {
            return Optional.empty();
        }
        Optional<String> atHand = Stream.concat(
                        Stream.ofNullable(identity.keyFile()), Stream.of(KeySource.placeOfCommand(identity.keyId())))
                .filter(place -> hasKeyOf(identity, place, keyAt))
                .findFirst();
        return Optional.of(new KeyChange(
                identity.keyId(), atHand.isPresent() ? atHand.get() : identity.keyFile(), atHand.isPresent()));
    }

    /** Anyone who can write to the collection can name a place, so the key there must also hold the given one. */
    private boolean hasKeyOf(Identity identity, String place, Function<String, EncryptionKey> keyAt) {
        try {
            if (!KeySource.isOfCommand(place) && !Files.isRegularFile(Path.of(place))) {
                return false;
            }
            EncryptionKey found = keyAt.apply(place);
            return found.id().equals(identity.keyId())
                    && (keys.given() == null
                            || identity.openEarlierKeys(found).stream()
                                    .anyMatch(earlier -> earlier.id().equals(keys.givenId())));
        } catch (ArchiveException | InvalidPathException unusable) {
            return false;
        }
    }

    /** A backup that began before a change of key may still complete, since the new key opens it. */
    void requireMayPublish(@Nullable Identity identity, String clusterId) {
        if (identity == null) {
            return;
        }
        if (!identity.owner().equals(clusterId)) {
            throw new BackupRejected("cluster " + identity.owner() + " took the collection over during the backup");
        }

        if (!Objects.equals(identity.keyId(), keys.givenId()) && !identity.hadKey(keys.givenId())) {
            throw BackupRejected.keyChanged();
        }
    }

    private Identity claimed(Identity identity, String clusterId, boolean takeOver) {
        Identity claimed = takeOver ? identity.withOwner(clusterId) : identity;
        requireOwner(claimed, clusterId);
        requireKey(claimed);
        return claimed;
    }

    /** Gives the collection a log on the way, once the cluster is upgraded. */
    private String change(
            String clusterId, RandomGenerator random, Runnable requireMounted, UnaryOperator<Identity> change) {
        for (int attempts = 0; ; attempts++) {
            Inventory.requirePatience(attempts);
            long copied = identities.newestNumber();
            Identities.Generation old = inventory.log().newestNumber() == 0 ? identities.newest() : null;
            String id = old != null && !old.hasLog()
                    ? changeWithoutLog(old, clusterId, random, requireMounted, change)
                    : changeInLog(copied, clusterId, random, change);
            if (id != null) {
                return id;
            }
        }
    }

    /** Null if the collection must be read again. */
    private @Nullable String changeWithoutLog(
            Identities.Generation old,
            String clusterId,
            RandomGenerator random,
            Runnable requireMounted,
            UnaryOperator<Identity> change) {
        boolean mayAdopt = upgraded.getAsBoolean();
        Identity present = old.identity();
        if (present == null) {
            requireMounted.run();
            present = implied(clusterId, random);
        }
        Identity next = allowed(present, change);
        if (old.identity() == null) {
            identities.storeFirst(mayAdopt ? present.withLog() : present);
            return null;
        }
        if (!mayAdopt) {
            return present.id();
        }
        identities.store(old.number() + 1, present.withLog(), Layout.IDENTITY);
        if (!next.owner().equals(present.owner()) && identities.newest().hasLog()) {
            // Only now, so that every backup that still found the former owner in the identity has its folder.
            eraser.unfinished().forEach(inventory.manifests()::shutOut);
        }
        return null;
    }

    /** Null if the collection must be read again. */
    private @Nullable String changeInLog(
            long copied, String clusterId, RandomGenerator random, UnaryOperator<Identity> change) {
        CollectionState now = inventory.head();
        Entry entry = now.entry();
        if (now.source() == Source.NO_LOG_YET) {
            return null;
        }
        if (copied > entry.number()) {
            throw ArchiveException.refused("the collection's log has lost its newest entries, with a change of owner or"
                    + " key. Replace them from a copy, or run `stillframe backup reindex`");
        }
        Identity present = entry.identity() != null
                ? entry.identity()
                : implied(clusterId, random).withLog();
        Identity next = allowed(present, change);
        if (!inventory.offer(now, next.equals(entry.identity()) ? null : entry.withIdentity(next))) {
            return null;
        }
        if (copied < entry.identityNumber()) {
            identities.store(entry.identityNumber(), next, Layout.LOG);
        }
        return next.id();
    }

    private Identity allowed(Identity present, UnaryOperator<Identity> change) {
        Identity next = change.apply(present);
        if (!next.equals(present) && !upgraded.getAsBoolean()) {
            throw ArchiveException.refused(
                    "a collection's owner and key can change only once every node of the cluster has been upgraded");
        }
        return next;
    }

    /** An old collection may have backups under several keys. Any of those may go on, but none only if the newest has none. */
    private Identity implied(String clusterId, RandomGenerator random) {
        String id = "%016x%016x".formatted(random.nextLong(), random.nextLong());
        List<BackupSummary> backups = inventory.view(Scope.ALL).contents().backups();
        String given = keys.givenId();
        if (backups.isEmpty()) {
            return new Identity(Identity.FORMAT_FIRST, id, clusterId, given, null, List.of());
        }
        BackupSummary newest = backups.getLast();
        boolean inUse = given != null && backups.stream().anyMatch(backup -> given.equals(backup.keyId()));
        return new Identity(
                Identity.FORMAT_FIRST, id, newest.clusterId(), inUse ? given : newest.keyId(), null, List.of());
    }

    private static void requireOwner(Identity identity, String clusterId) {
        if (identity.isCopy()) {
            throw ArchiveException.refused("the collection is a copy, which only `backup copy` adds to. Use its source"
                    + " or, to end the copying and back up here, add --take-over");
        }
        if (!identity.owner().equals(clusterId)) {
            throw ArchiveException.refused("the collection belongs to another cluster, " + identity.owner()
                    + ". Back up to another place or, if this cluster replaces that one, add --take-over");
        }
    }

    private void requireKey(Identity identity) {
        if (!Objects.equals(identity.keyId(), keys.givenId())) {
            throw wrongKey(identity, keys);
        }
    }

    public static ArchiveException wrongKey(Identity identity, Keyring keys) {
        String given = keys.givenId();
        if (identity.keyId() == null) {
            return ArchiveException.refused(
                    "the collection is not encrypted, so leave out the key file. " + TO_ENCRYPT);
        }
        return ArchiveException.refused("the collection is encrypted with key " + identity.keyId()
                + (given == null ? "" : ", not with the given key " + given) + ". Give its key file with --key-file");
    }
}
