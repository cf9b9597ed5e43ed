package io.stillframe.archive.prune;

import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Destination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.CheckedJson;
import io.stillframe.archive.format.DamagedRecord;
import io.stillframe.archive.format.ReaderHolds;
import io.stillframe.archive.inventory.CollectionState;
import io.stillframe.archive.inventory.CollectionState.Source;
import io.stillframe.archive.inventory.Inventory;
import io.stillframe.archive.inventory.Scope;
import io.stillframe.archive.log.Entry;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The backups that nothing may delete, nor cut off from what they need. See journal/tiers-and-pins.md.
 *
 * <p>A pin is an entry of the log, so a deletion either comes before it, or is chosen again with it in view. It is also a file
 * among the holds, which outlasts the log and makes version 0.7.1 refuse every deletion. Either one alone counts.
 */
public final class Pins {
    /** Above that of a reader's hold, which is the highest that version 0.7.1 accepts in that folder. */
    private static final int FORMAT = 2;

    /** Every entry of the log repeats them. */
    private static final int PINS_MAX = 1_000;

    private static final int REASON_LENGTH_MAX = 1_000;

    record Pin(int format, String id, @Nullable String reason) {}

    private final Destination destination;
    private final Inventory inventory;

    Pins(Destination destination, Inventory inventory) {
        this.destination = destination;
        this.inventory = inventory;
    }

    /** It may be repeated. Without a reason, an earlier one stays. */
    public void pin(String id, @Nullable String reason) {
        if (reason != null && reason.length() > REASON_LENGTH_MAX) {
            throw ArchiveException.refused("a reason may have at most " + REASON_LENGTH_MAX + " characters");
        }
        String name = nameOf(id);
        CollectionState before = inventory.snapshot(Scope.ALL);
        if (before.source() == Source.NO_LOG_YET) {
            throw ArchiveException.refused("the collection has no log to record a pin in. Run `backup reindex` first");
        }
        if (!before.lists(id)) {
            throw Manifests.noSuchBackup(id);
        }
        Set<String> pinned = ids(before);
        if (!pinned.contains(id) && pinned.size() >= PINS_MAX) {
            throw ArchiveException.refused("the collection has " + PINS_MAX + " pins. Remove one first");
        }
        if (reason != null || destination.read(name, 0, 1) == null) {
            destination.put(name, List.of(CheckedJson.encode(new Pin(FORMAT, id, reason))));
        }
        Inventory.untilSettled(() -> {
            CollectionState now = inventory.snapshot(Scope.ALL);
            if (!now.lists(id)) {
                destination.deleteIfAllowed(List.of(name));
                throw ArchiveException.refused("backup " + id + " was deleted just before it could be pinned");
            }
            Entry entry = now.entry();
            return inventory.offer(now, entry.pinned().contains(id) ? null : entry.pinning(id));
        });
    }

    /** Says whether it was pinned. It may be repeated. */
    public boolean unpin(String id) {
        String name = nameOf(id);
        CollectionState before = inventory.snapshot(Scope.ALL);
        if (!ids(before).contains(id)) {
            if (!before.lists(id)) {
                throw Manifests.noSuchBackup(id);
            }
            return false;
        }
        destination.delete(List.of(name));
        Inventory.untilSettled(() -> {
            CollectionState now = inventory.head();
            return inventory.offer(
                    now, now.entry().pinned().contains(id) ? now.entry().unpinning(id) : null);
        });
        return true;
    }

    public Set<String> ids() {
        return ids(inventory.head());
    }

    /** Null if none was given, or the pin's file is lost or damaged. */
    public @Nullable String reasonFor(String id) {
        try {
            Pin pin = CheckedJson.read(destination, nameOf(id), FORMAT, Pin.class);
            return pin == null ? null : pin.reason();
        } catch (DamagedRecord damage) {
            return null;
        }
    }

    /** The snapshot must have been read before this call. */
    public Set<String> ids(CollectionState snapshot) {
        Set<String> ids = new TreeSet<>(snapshot.entry().pinned());
        destination.list(Layout.HOLDS).stream()
                .filter(name -> name.endsWith(ReaderHolds.PIN_SUFFIX))
                .map(name -> name.substring(0, name.length() - ReaderHolds.PIN_SUFFIX.length()))
                .filter(Layout::isId)
                .forEach(ids::add);
        return ids;
    }

    /** Refuses a deletion, to be entered after the snapshot, that would take a pinned backup or any moment of one. */
    public void requireSpared(CollectionState snapshot, Collection<String> going) {
        Set<String> pinned = ids(snapshot);
        going.stream().filter(pinned::contains).findFirst().ifPresent(id -> {
            throw refusal(id, "is pinned");
        });
        if (pinned.isEmpty()) {
            return;
        }
        RestorableTimes before = new RestorableTimes(snapshot.backups());
        RestorableTimes after = before.without(Set.copyOf(going));
        for (BackupSummary pin : snapshot.backups()) {
            if (pinned.contains(pin.id())
                    && endsOf(pin, before).anyMatch(time -> covers(before, pin, time) && !covers(after, pin, time))) {
                throw refusal(pin.id(), "is pinned, and needs what would go");
            }
        }
    }

    /** While the backup stays and these moments can be restored, so can all of its own that can be now. */
    static LongStream endsOf(BackupSummary backup, RestorableTimes among) {
        OptionalLong first = backup.startsChain()
                ? OptionalLong.empty()
                : among.lineOf(backup).covered().firstFrom(backup.from());
        return LongStream.concat(first.stream().filter(time -> time < backup.asOf()), LongStream.of(backup.asOf()));
    }

    private static boolean covers(RestorableTimes times, BackupSummary pin, long time) {
        return times.coversPartOf(pin.clusterId(), pin.encrypted(), time, time);
    }

    private ArchiveException refusal(String id, String how) {
        String reason = reasonFor(id);
        return ArchiveException.refused("nothing was deleted, because backup " + id + " " + how
                + (reason == null ? "" : " (" + reason + ")") + ". `backup unpin` removes the pin");
    }

    private static String nameOf(String id) {
        if (!Layout.isId(id)) {
            throw Manifests.noSuchBackup(id);
        }
        return Layout.HOLDS + "/" + id + ReaderHolds.PIN_SUFFIX;
    }
}
