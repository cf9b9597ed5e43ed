package io.stillframe.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.stillframe.archive.Archive;
import io.stillframe.archive.read.ReadAheadShares;
import io.stillframe.backup.api.RejoinCalls.Older;
import io.stillframe.backup.api.RejoinCalls.OlderPage;
import io.stillframe.backup.api.RejoinCalls.ReadOlder;
import io.stillframe.backup.api.RejoinCalls.Reference;
import io.stillframe.backup.work.Archives;
import io.stillframe.backup.work.Location;
import io.stillframe.backup.work.Trouble;
import io.stillframe.flow.MemoryBudget;
import io.stillframe.meta.Cluster;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Request;
import io.stillframe.protocol.Response;
import io.stillframe.protocol.Validation;
import io.stillframe.protocol.Version;
import io.stillframe.range.SealedData;
import io.stillframe.runtime.Futures;
import io.stillframe.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds a former source's writes since its fork when its history no longer reaches that. A value still has its timestamp.
 * A delete may have left nothing, and shows only as a key that the backups have. It keeps nothing between pages.
 */
public final class OlderWrites {
    private static final int STEP_BYTES = 1 << 20;

    /** Each page opens the backups anew, so it goes on for this long if it finds little. */
    private static final Duration PAGE_TIME = Duration.ofSeconds(3);

    /** As much as a lane that compares holds, and the page. */
    private static final long MEMORY_BYTES = 8 << 20;

    private final Older older;
    private final SideBySide sides;
    private final Loop loop;
    private final BreaksAtFork breaks;
    private final long endNanos;
    private final List<Version> found = new ArrayList<>();
    private long foundBytes;

    private OlderWrites(Older older, SideBySide sides, Cluster cluster) {
        this.older = older;
        this.sides = sides;
        loop = cluster.loop();
        breaks = new BreaksAtFork(cluster, older.forkedAt());
        endNanos = loop.nanoTime() + PAGE_TIME.toNanos();
    }

    public static void serve(
            Cluster cluster,
            SealedData data,
            Archives archives,
            Function<Request, CompletableFuture<Response>> sender,
            MemoryBudget memory) {
        BreaksAtFork.serve(cluster, data);
        cluster.handle(ReadOlder.class, Role.ADMIN, call -> {
            Validation.checkSpan(call.span());
            Fence fence = new Fence(sender, call.older().job());
            return Futures.on(cluster.loop(), memory.reserve(MEMORY_BYTES))
                    .thenCompose(room -> Futures.attempt(() -> read(call, fence, cluster, archives))
                            .whenComplete((_, _) -> room.close()))
                    .exceptionallyCompose(failure -> {
                        Trouble trouble = Trouble.of(failure);
                        return Futures.failed(
                                trouble.fatal() ? ErrorCode.ERR : ErrorCode.UNAVAILABLE, trouble.reason());
                    });
        });
    }

    private static CompletableFuture<OlderPage> read(ReadOlder call, Fence fence, Cluster cluster, Archives archives) {
        Older older = call.older();
        Reference reference = older.reference();
        RestoreRows stored = StoredRows.at(fence, call.span(), older.at());
        if (reference == null || reference.inOwnHistory()) {
            RestoreRows atFork =
                    reference == null ? RestoreRows.NONE : StoredRows.at(fence, call.span(), older.forkedAt());
            return new OlderWrites(older, new SideBySide(atFork, stored), cluster).fillPage();
        }
        Location location = Location.parse(older.uri(), older.keyFile());
        CompletableFuture<Archive> opened = archives.open(location);
        return opened.thenCompose(archive -> {
                    RestoreRows saved = new BackupRows(
                            archives.blocking(location),
                            () -> archive.liveKeys(
                                    archive.chain(reference.chain(), reference.asOf()),
                                    call.span(),
                                    ReadAheadShares.bytesLeast(reference.chain().size())));
                    return new OlderWrites(older, new SideBySide(saved, stored), cluster).fillPage();
                })
                .whenComplete((_, _) -> archives.close(location, opened));
    }

    private CompletableFuture<OlderPage> fillPage() {
        return sides.next(STEP_BYTES)
                .thenComposeAsync(
                        stretch -> breaks.writtenInside(compare(stretch)).thenCompose(rows -> {
                            rows.forEach(this::add);
                            boolean ends = stretch.resume() == null
                                    || foundBytes >= STEP_BYTES
                                    || loop.nanoTime() - endNanos >= 0;
                            return ends ? completedFuture(new OlderPage(found, stretch.resume())) : fillPage();
                        }),
                        loop);
    }

    /** Gives the rows from before the fork that the reference says nothing of. The successor may have written those keys since. */
    private List<Version> compare(SideBySide.Stretch stretch) {
        long inheritedThrough =
                older.reference() == null ? 0 : older.reference().inheritedThrough();
        Map<Key, Version> atFork = new LinkedHashMap<>();
        stretch.saved().stream()
                .filter(row -> row.timestamp() <= inheritedThrough && !Version.hasExpired(row.expires(), older.at()))
                .forEach(row -> atFork.put(row.key(), row));
        List<Version> unexplained = new ArrayList<>();
        for (Version row : stretch.stored()) {
            Version before = atFork.remove(row.key());
            // The rows of a restore that was under way at the fork, and those after a repair, can have earlier
            // timestamps.
            boolean differs = before == null ? inheritedThrough == Reference.OF_THE_FORK : !before.hasSameContent(row);
            if (differs || row.timestamp() > older.forkedAt()) {
                add(row);
            } else if (before == null) {
                unexplained.add(row);
            }
        }
        atFork.keySet().forEach(key -> add(new Version(key, older.at(), null)));
        return unexplained;
    }

    private void add(Version version) {
        found.add(version);
        foundBytes += version.logicalBytes() + BackupRows.ROW_OVERHEAD_BYTES;
    }
}
