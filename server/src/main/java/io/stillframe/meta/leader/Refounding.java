package io.stillframe.meta.leader;

import io.stillframe.access.User;
import io.stillframe.meta.ClusterView;
import io.stillframe.meta.Founding;
import io.stillframe.meta.Member;
import io.stillframe.meta.NodeStatus;
import io.stillframe.meta.Protection;
import io.stillframe.meta.Settings;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.RangeDescriptor;
import io.stillframe.protocol.Span;
import io.stillframe.range.MetaLease;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Brings the rows of a metadata group that has gone back in time, or has none, up to what the nodes know. Above all, no
 * id or version may be handed out twice.
 */
public final class Refounding {

    /** More ids of any kind than can have been taken without leaving a trace on the nodes that remain. */
    public static final int ID_MARGIN = 10_000;

    private Refounding() {}

    /** The rows to set. Some store has collected history up to {@code gcThreshold}. */
    public static Map<String, byte[]> amendments(
            SortedMap<String, byte[]> rows,
            RangeDescriptor group,
            ClusterView view,
            long highestRangeId,
            long gcThreshold) {
        Map<String, byte[]> set = new TreeMap<>();
        BiConsumer<String, Object> put = (name, row) -> set.put(name, Json.toBytes(row));
        String numbers = Rows.NUMBERS + "/";
        if (!rows.containsKey(numbers + Rows.FORMAT)) {
            put.accept(numbers + Rows.FORMAT, Rows.FORMAT_VERSION);
            // The directory is never empty. Any leaseholder's report outdates this.
            put.accept(
                    MetaLease.DIRECTORY + Founding.FIRST_RANGE_ID,
                    new RangeDescriptor(Founding.FIRST_RANGE_ID, 0, Span.ALL, group.voters(), List.of(), false));
        }
        put.accept(MetaLease.DIRECTORY + group.id(), group);
        put.accept(numbers + Upgrade.NUMBER, view.release());
        long reserved = read(rows, numbers + DirectoryStore.IDS_RESERVED, Long.class, 0L);
        put.accept(numbers + DirectoryStore.IDS_RESERVED, Math.max(reserved, highestRangeId) + ID_MARGIN);
        String settings = Leader.SETTINGS + "/" + Leader.CURRENT;
        Settings logged = read(rows, settings, Settings.class, Settings.DEFAULTS);
        put.accept(settings, doubted(view.settings().version() > logged.version() ? view.settings() : logged));
        long collected = Math.max(gcThreshold, read(rows, numbers + GcThresholdRaiser.THRESHOLD, Long.class, 0L));
        put.accept(
                Rows.PROTECTIONS + "/" + Protection.OF_REPAIR,
                new Protection(Protection.OF_REPAIR, collected, Protection.NEVER));
        long version = view.members().stream().mapToLong(Member::version).max().orElse(0) + ID_MARGIN;
        for (Member known : view.members()) {
            String name = Members.TABLE + "/" + known.id();
            Member stored = read(rows, name, Member.class, known);
            boolean storedIsNewer = stored.version() > known.version() && known.state() != NodeStatus.State.REMOVED;
            put.accept(name, (storedIsNewer ? stored : known).withVersion(++version));
        }
        return set;
    }

    /** No survivor can know that it has missed no cut in a user's rights. */
    private static Settings doubted(Settings found) {
        SortedMap<String, User> users = new TreeMap<>(found.users());
        users.replaceAll((_, user) -> user.suspend());
        return new Settings(
                found.version() + ID_MARGIN,
                found.changed(),
                found.borrowed(),
                users,
                found.branches(),
                found.fence(),
                found.lookout());
    }

    private static <T> T read(Map<String, byte[]> rows, String name, Class<T> type, T otherwise) {
        byte[] row = rows.get(name);
        return row == null ? otherwise : Json.fromBytes(row, type);
    }
}
