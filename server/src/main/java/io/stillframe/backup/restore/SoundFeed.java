package io.stillframe.backup.restore;

import io.stillframe.archive.Archive;
import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.backup.work.Blocking;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Step;
import io.stillframe.runtime.Futures;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** Goes on with another chain to the same state if it meets a damaged file. An online restore cannot fail and start again. */
final class SoundFeed implements SpanWriter {
    private final Blocking blocking;
    private final Archive archive;
    private final BiFunction<Chain, Span, SpanWriter> feeds;
    private final Set<String> damaged = new HashSet<>();
    private Chain chain;
    private Span rest;
    private SpanWriter feed;

    SoundFeed(Blocking blocking, Archive archive, Chain chain, Span span, BiFunction<Chain, Span, SpanWriter> feeds) {
        this.blocking = blocking;
        this.archive = archive;
        this.feeds = feeds;
        this.chain = chain;
        this.rest = span;
        this.feed = feeds.apply(chain, span);
    }

    @Override
    public CompletableFuture<Step> next(int bytes) {
        return Futures.attempt(() -> feed.next(bytes))
                .thenApply(step -> {
                    rest = step.resume() == null ? rest : rest.withStart(step.resume());
                    return step;
                })
                .exceptionallyCompose(
                        failure -> Futures.unwrap(failure) instanceof ArchiveException damage && !damage.mayPass()
                                ? goRound(damage).thenCompose(_ -> next(bytes))
                                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Void> goRound(ArchiveException damage) {
        Chain failed = chain;
        return blocking.call(() -> Optional.ofNullable(archive.pieces().goingRound(failed, damage, damaged)))
                .thenAccept(other -> {
                    chain = other.orElseThrow(() -> damage);
                    feed = feeds.apply(chain, rest);
                });
    }
}
