package io.stillframe.archive;

import com.fasterxml.jackson.databind.JsonNode;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.archive.format.Configuration;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.prune.Keep;
import io.stillframe.archive.prune.Past;
import io.stillframe.archive.prune.Retention;
import io.stillframe.archive.prune.RetentionRule;
import io.stillframe.archive.prune.Tiers;
import io.stillframe.history.Birth;
import io.stillframe.history.Branch;
import io.stillframe.history.Branches;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Clusters on paper that own one collection in turn, each with its own clock and history. */
final class Owners {
    static final long SECOND = 1_000_000_000L;

    /** One of them. */
    final class Cluster {
        final String id;
        final History history = new History(random.nextLong());
        private final long clockError = random.nextInt(-20, 20) * SECOND;
        private Branches branches;
        long saved;
        List<JsonNode> schedules = List.of();
        final List<Window> outages = new ArrayList<>();

        private Cluster(String id) {
            this.id = id;
            branches = new Branches(id, List.of());
        }

        long now() {
            return time + clockError;
        }

        List<Version> contentsAt(long asOf) {
            return withoutTimestamps(history.stateAt(asOf).stream()
                    .filter(row -> row.seenAt(asOf).isLive())
                    .toList());
        }

        Configuration configuration() {
            return new Configuration(new TreeMap<>(), schedules)
                    .withBranches(branches.all())
                    .withOutages(List.copyOf(outages));
        }
    }

    final MemoryDestination destination = new MemoryDestination();
    final Random random;
    Archive archive;
    Cluster owner;
    private final Map<String, Cluster> clusters = new TreeMap<>();
    private long time = 1_800_000_000 * SECOND;

    Owners(long seed, @Nullable EncryptionKey key) {
        random = new Random(seed);
        archive = new Archive(destination, key);
        owner = cluster("a");
        archive.ownership().claim("a", false, random);
        write(60);
        export();
    }

    static List<Version> withoutTimestamps(List<Version> rows) {
        return rows.stream()
                .map(row -> new Version(row.key(), 0, row.value(), row.expires()))
                .toList();
    }

    static List<Version> restore(Archive from, @Nullable Long asOf, @Nullable String clusterId) {
        Chain chosen = from.states().toRestore(asOf, clusterId, Span.ALL, false).chain();
        // As a node does, which is given only the ids.
        Chain chain = from.chain(chosen.ids(), chosen.asOf());
        List<Version> rows = new ArrayList<>();
        from.slices(chain, Span.ALL, 500)
                .forEach(slice -> new StateReader(from, new LastingRead(from, chain), slice.span(), 0)
                        .advance(Long.MAX_VALUE, rows::add));
        return withoutTimestamps(rows);
    }

    Cluster cluster(String id) {
        return clusters.computeIfAbsent(id, Cluster::new);
    }

    void pass(int seconds) {
        time += seconds * SECOND;
    }

    void write(int count) {
        for (int i = 0; i < count; i++) {
            time += SECOND;
            byte[] value = new byte[random.nextInt(40)];
            random.nextBytes(value);
            long expires = random.nextInt(4) == 0 ? owner.now() + random.nextInt(1, 60) * SECOND : Version.NEVER;
            owner.history.add(
                    random.nextInt(5) == 0
                            ? new Version(owner.history.anyKey(), owner.now(), null)
                            : new Version(owner.history.anyKey(), owner.now(), value, expires));
        }
    }

    String export() {
        time += SECOND;
        return save(Layout.idAt(owner.now()) + owner.id + "-full", Kind.FULL, 0);
    }

    /** A few more writes, and their backup. */
    String incremental() {
        write(3);
        return random.nextBoolean()
                ? save(new RoundId(owner.id, 0, owner.saved, owner.now()).toString(), Kind.INCREMENTAL, owner.saved)
                : save(Layout.idAt(owner.now()) + owner.id + "-inc", Kind.INCREMENTAL, owner.saved);
    }

    /** The cluster takes the owner's keys of that time, and then its collection. It has no backup yet. */
    Birth bear(String id, long asOf) {
        Cluster next = cluster(id);
        List<Version> rows = owner.contentsAt(asOf);
        time += SECOND;
        next.history.stateAt(next.now()).forEach(row -> next.history.add(new Version(row.key(), next.now() - 2, null)));
        rows.forEach(row -> next.history.add(new Version(row.key(), next.now() - 1, row.value(), row.expires())));
        Branches known = next.branches.with(next.branches.newsOf(owner.id, owner.branches.all()));
        next.branches =
                known.with(List.of(known.forkFrom(owner.id, asOf, Branch.Cause.RESTORE, id + "/" + time, next.now())));
        next.saved = next.now();
        owner = next;
        archive.ownership().claim(id, true, random);
        return next.branches.birthBy(Long.MAX_VALUE).orElseThrow();
    }

    boolean borrow(Birth birth) {
        return archive.loans().borrow(owner.id, birth, owner.configuration().withRanges(RangeStarts.NONE), random);
    }

    /** Gives the id of the borrowed full. */
    String failOver(String id) {
        Birth birth = bear(id, owner.saved);
        borrow(birth);
        return BorrowedId.of(birth).toString();
    }

    List<String> prune(long keepFrom, Tiers tiers) {
        Past past = archive.deletions().pastOf(owner.id, owner.configuration(), archive.view());
        Retention rule = new RetentionRule(new Keep(1, tiers), past, null).toFetch(owner.now(), owner.now());
        return History.prune(
                archive,
                new Retention(
                        owner.id,
                        keepFrom,
                        Set.of(),
                        owner.now(),
                        null,
                        tiers,
                        age -> owner.now() - age.toNanos(),
                        rule.predecessors(),
                        rule.spared()));
    }

    private String save(String id, Kind kind, long from) {
        Configuration configuration = kind == Kind.FULL
                ? owner.configuration().withRanges(RangeStarts.NONE).withSoundPast(true)
                : owner.configuration();
        owner.history.backUp(archive, new BackupSpec(id, owner.id, kind, from, owner.now(), List.of(), configuration));
        owner.saved = owner.now();
        return id;
    }
}
