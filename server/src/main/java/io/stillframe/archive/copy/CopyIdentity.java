package io.stillframe.archive.copy;

import io.stillframe.archive.Ownership;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.Mounts;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.log.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a copy its source's id and keys, under {@linkplain Identity#asCopy an owner that is no cluster}. So no cluster of any
 * release writes there without taking it over, and from that entry of its log on, no copier does.
 */
record CopyIdentity(Inventory source, Inventory copy) {
    /** Makes the copy if there is none, or refuses what is there. */
    void begin(RandomGenerator random) {
        List<Identity> history = history();
        Destination place = copy.destination();
        if (copy.log().identity() == null) {
            if (Stream.of(Layout.LOG, Layout.MANIFESTS, Layout.DATA)
                    .anyMatch(folder -> !place.listFirst(folder).isEmpty())) {
                throw anotherCollection();
            }
            place.requireConditionalWrites();
            new Identities(place).storeFirst(history.getFirst());
        }
        Identity found = copy.log().identity();
        Identity original = source.log().identity();
        // Only a copy can pass for its own copy.
        if (found != null && found.isCopy() && found.equals(original) && isSourceItself(random)) {
            throw ArchiveException.refused("the destination is the source itself. Copy to another place");
        }
        catchUp(history);
    }

    /** Enters the source's changes of key and owner. It never makes the copy, which may be under a bare mount point. */
    void catchUp(CollectionState ofSource, CollectionState ofCopy) {
        Identity present = ofCopy.entry().identity();
        Identity wanted = ofSource.entry().identity();
        if (ofCopy.source() != CollectionState.Source.LOG
                || wanted == null
                || !wanted.asCopy().equals(present)) {
            catchUp(history());
        }
    }

    /** Refuses unless a copier may add the entry that follows this one. */
    static Identity requireCopy(@Nullable Identity identity) {
        if (identity == null) {
            throw new ArchiveException(
                    "the copy has vanished. Mount its share or, to start it anew, run `backup copy`", true, null);
        }
        if (!identity.isCopy()) {
            throw ArchiveException.refused("the destination is no copy: cluster " + identity.owner()
                    + " writes there. It is the source itself, or that cluster has taken it over. Copy to a new place");
        }
        return identity;
    }

    /** Each generation is kept, since an earlier key finds the keys before it in its own. */
    private void catchUp(List<Identity> history) {
        Identities files = new Identities(copy.destination());
        Inventory.untilSettled(() -> {
            long stored = files.newestNumber();
            CollectionState now = copy.head();
            Entry entry = now.entry();
            Identity next = nextAfter(entry.identity(), history);
            if (next != null && copy.log().newestNumber() == 0) {
                // Before the log, which only the last key may be able to begin.
                files.store(stored + 1, next, Layout.IDENTITY);
                return false;
            }
            if (stored < entry.identityNumber()) {
                files.store(entry.identityNumber(), requireCopy(entry.identity()), Layout.LOG);
            }
            return copy.offer(now, next == null ? null : entry.withIdentity(next));
        });
    }

    private static @Nullable Identity nextAfter(@Nullable Identity present, List<Identity> history) {
        if (present != null && !present.id().equals(history.getLast().id())) {
            throw anotherCollection();
        }
        int index = history.lastIndexOf(requireCopy(present));
        if (index < 0) {
            throw ArchiveException.refused("the copy has an owner or a key that the source never had, so the source"
                    + " is out of date. Check which is which");
        }
        return index + 1 < history.size() ? history.get(index + 1) : null;
    }

    /** The source's identities, oldest first, as the copy is to have them. */
    private List<Identity> history() {
        Mounts.requireMounted(source.destination());
        List<Identity> history = new ArrayList<>();
        new Identities(source.destination()).all().forEach(identity -> history.add(identity.asCopy()));
        Identity newest = source.log().identity();
        if (newest == null) {
            throw ArchiveException.refused("the collection has no identity, since no backup was added to it after"
                    + " version 0.3.0. Add one, or copy its files with any tool");
        }
        history.add(newest.asCopy());
        Keyring keys = source.keys();
        if (!Objects.equals(newest.keyId(), keys.givenId()) && !newest.hadKey(keys.givenId())) {
            throw Ownership.wrongKey(newest, keys);
        }
        return history;
    }

    /** Names prove nothing, with links, mounts and endpoints. */
    private boolean isSourceItself(RandomGenerator random) {
        String probe = "%s/probe-copy-%016x".formatted(Layout.IDENTITY, random.nextLong());
        copy.destination().putIfAbsent(probe, new byte[1], Layout.IDENTITY);
        try {
            return source.destination().read(probe, 0, 1) != null;
        } finally {
            copy.destination().deleteIfAllowed(List.of(probe));
        }
    }

    private static ArchiveException anotherCollection() {
        return ArchiveException.refused("the destination holds another collection. Copy to a new place");
    }
}
