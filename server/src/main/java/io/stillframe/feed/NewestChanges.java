package io.stillframe.feed;

import io.stillframe.backup.api.ChangeCalls.Page;
import io.stillframe.backup.api.ChangeCalls.ReadNewestChanges;
import io.stillframe.environment.Knob;
import io.stillframe.meta.Cluster;
import io.stillframe.protocol.ByteWriter;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.StillframeException;
import io.stillframe.protocol.Version;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads one page of the newest version of each key that changed in a period. No key is in two pages, so their order does not matter. */
public final class NewestChanges {
    private static final Knob PAGE_BYTES = Knob.limit("bytes of a relayed page", 512 << 10);
    private static final int VERSIONS_AT_ONCE = 1024;
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(10);

    /** The rows, and a draft of the feed's. */
    static final int BYTES_MAX = 2 << 20;

    private final Cluster cluster;
    private final FeedCursor cursor;
    private final List<Version> rows = new ArrayList<>();
    private final CompletableFuture<Page> result = new CompletableFuture<>();
    private long movedNanos;
    private long bytes;

    NewestChanges(Cluster cluster, ReadNewestChanges call) {
        this.cluster = cluster;
        cursor = new FeedCursor(call.span(), call.from());
        cursor.beginPass(call.to());
        movedNanos = cluster.loop().nanoTime();
    }

    CompletableFuture<Page> read() {
        Key position = cursor.position();
        boolean isInsideKey = !rows.isEmpty() && rows.getLast().key().equals(position);
        if (position == null || (bytes >= cluster.tuning().valueOf(PAGE_BYTES) && !isInsideKey)) {
            finish(position);
        } else if (bytes >= cluster.tuning().valueOf(PAGE_BYTES) && rows.size() > 1) {
            finish(rows.removeLast().key());
        } else {
            PageDraft draft = PageDraft.urgent(cursor, VERSIONS_AT_ONCE);
            new Gathering(cluster, draft).run(position).whenComplete((_, failure) -> take(draft, position, failure));
        }
        return result;
    }

    private void take(PageDraft draft, Key start, @Nullable Throwable failure) {
        draft.versions().forEach(this::add);
        long nowNanos = cluster.loop().nanoTime();
        if (draft.hasPassedClosedKeys()) {
            result.completeExceptionally(new StillframeException(
                    ErrorCode.ERR, "a restore or an import has closed some of the source's keys"));
        } else if (!draft.isEmpty() || !start.equals(cursor.position())) {
            movedNanos = nowNanos;
            cluster.loop().execute(this::read);
        } else if ((failure == null || Futures.isTransient(failure)) && nowNanos - movedNanos < PATIENCE.toNanos()) {
            cluster.loop().schedule(RETRY_PAUSE, this::read);
        } else {
            result.completeExceptionally(
                    failure != null
                            ? failure
                            : new StillframeException(ErrorCode.UNAVAILABLE, "no export slot is free"));
        }
    }

    private void add(Version version) {
        if (!rows.isEmpty() && rows.getLast().key().equals(version.key())) {
            bytes -= rows.removeLast().logicalBytes();
        }
        rows.add(version);
        bytes += version.logicalBytes();
    }

    private void finish(@Nullable Key resume) {
        ByteWriter out =
                new ByteWriter(Math.toIntExact(bytes) + 16 * rows.size()).writeList(rows, ByteWriter::writeVersion);
        result.complete(new Page(Key.of(out.toBytes()), rows.size(), resume));
    }
}
