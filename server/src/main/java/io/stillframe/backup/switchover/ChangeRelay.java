package io.stillframe.backup.switchover;

import io.stillframe.access.User;
import io.stillframe.archive.format.RangeStarts;
import io.stillframe.backup.api.ChangeCalls.Page;
import io.stillframe.backup.api.ChangeCalls.ReadNewestChanges;
import io.stillframe.backup.switchover.SwitchoverCalls.BeginPass;
import io.stillframe.backup.switchover.SwitchoverCalls.EndRelay;
import io.stillframe.backup.switchover.SwitchoverCalls.LoadRelayed;
import io.stillframe.backup.switchover.SwitchoverCalls.Site;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.runtime.Futures;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Carries a source's changes to its standby, pass by pass, in lanes of adjacent ranges. */
final class ChangeRelay {
    private static final int LANES_PER_NODE = 4;
    private static final Duration BEGIN_TIMEOUT = Duration.ofSeconds(30);

    private final Link source;
    private final Link standby;
    private final String sourceId;
    private final List<Span> lanes = new ArrayList<>();
    private long token;
    private long reached;
    private boolean ended;

    ChangeRelay(Link source, Link standby, Site from) {
        this.source = source;
        this.standby = standby;
        sourceId = from.id();
        Span rest = Span.ALL;
        for (RangeStarts.Start start : RangeStarts.unpack(from.ranges())
                .atMost(LANES_PER_NODE * from.self().addresses().size() - 1)
                .starts()) {
            lanes.add(rest.withEnd(start.key()));
            rest = rest.withStart(start.key());
        }
        lanes.add(rest);
    }

    long token() {
        return token;
    }

    /** The source's time that the standby has. Its collection may have led it past a closed source's last write. */
    long reached() {
        return reached;
    }

    /** See {@link BeginPass}. */
    CompletableFuture<Void> begin(@Nullable SortedMap<String, User> users) {
        return standby.ask(new BeginPass(sourceId, token, users), BEGIN_TIMEOUT).thenAccept(pass -> {
            token = pass.token();
            reached = Math.max(reached, pass.from());
        });
    }

    /** Makes the pass that has been begun. The patience is for each page. */
    CompletableFuture<Void> carryUpTo(long to, Duration patience) {
        if (to < reached) {
            return Futures.failed(
                    ErrorCode.ERR, "the standby holds the source's keys as of a time that the source has yet to reach");
        }
        CompletableFuture<Void> pass = new CompletableFuture<>();
        List<CompletableFuture<Void>> all = IntStream.range(0, lanes.size())
                .mapToObj(lane -> carry(
                        lane, new ReadNewestChanges(lanes.get(lane), reached, to), CompletableFuture.allOf(), patience))
                .toList();
        all.forEach(lane -> lane.exceptionally(failure -> {
            pass.completeExceptionally(failure);
            return null;
        }));
        CompletableFuture.allOf(all.toArray(CompletableFuture[]::new)).whenComplete(Futures.into(pass));
        return pass.thenRun(() -> reached = to);
    }

    /** The standby would give up by itself a little later. */
    CompletableFuture<?> end() {
        ended = true;
        return token == 0
                ? CompletableFuture.allOf()
                : standby.ask(new EndRelay(token), Duration.ofSeconds(1)).handle((_, _) -> true);
    }

    /** A page is read while the one before it is loaded. */
    private CompletableFuture<Void> carry(
            int lane, ReadNewestChanges read, CompletableFuture<?> loading, Duration patience) {
        if (ended) {
            return Futures.failed(ErrorCode.UNAVAILABLE, "the relay has ended");
        }
        long passToken = token;
        return source.persist(lane, read, patience)
                .exceptionallyCompose(ChangeRelay::explained)
                .thenCombine(loading, (page, _) -> page)
                .thenCompose(page -> {
                    CompletableFuture<?> loaded = load(lane, passToken, page, patience);
                    Key resume = page.resume();
                    return resume == null
                            ? loaded.thenAccept(_ -> {})
                            : carry(
                                    lane,
                                    new ReadNewestChanges(read.span().withStart(resume), read.from(), read.to()),
                                    loaded,
                                    patience);
                });
    }

    private CompletableFuture<?> load(int lane, long passToken, Page page, Duration patience) {
        return page.count() == 0
                ? CompletableFuture.allOf()
                : standby.persist(
                                lane,
                                new LoadRelayed(
                                        passToken, ByteBuffer.wrap(page.rows().bytes())),
                                patience)
                        .exceptionallyCompose(failure -> Futures.codeOf(failure) == ErrorCode.RESTORING
                                ? Futures.failed(ErrorCode.UNAVAILABLE, "the standby has given the relay up")
                                : CompletableFuture.failedFuture(failure));
    }

    private static CompletableFuture<Page> explained(Throwable failure) {
        return Futures.codeOf(failure) == ErrorCode.TOOOLD
                ? Futures.failed(
                        ErrorCode.ERR,
                        "the source's history does not lead on from the time that the standby has reached, since that is too old or a restore or repair lies between. Take a backup, and wait until the standby has it")
                : CompletableFuture.failedFuture(failure);
    }
}
