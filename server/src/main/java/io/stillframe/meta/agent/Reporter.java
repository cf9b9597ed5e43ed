package io.stillframe.meta.agent;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.ClusterView;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.calls.ReportPeriod;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.range.DamageWatch;
import io.stillframe.range.ReplicaChanges;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the metadata leader every second or two that this node is alive, and sooner when one of its ranges changes. */
final class Reporter {
    private static final Logger LOG = LoggerFactory.getLogger(Reporter.class);

    private static final int TIMEOUT_PERIODS = 2;
    private static final int RESTS_PER_LISTING = 6;

    /** Listing replicas takes the range loop's time, so a node with many that change hurries less. */
    private static final long REST_NANOS_PER_REPLICA = 40_000;

    /** However many nodes have news, the leader then gets about 2,000 reports a second at most. */
    private static final long REST_NANOS_PER_NODE = 500_000;

    private final AgentConfig config;
    private final LeaderLink link;
    private final RangeGauges gauges;
    private final Retirer retirer;
    private final LongFunction<Internal.NodeFigures> figures;
    private final BooleanSupplier halting;
    /** Also takes the steady time at which the news was asked for. */
    private final ObjLongConsumer<Internal.News> onNews;

    private final RangeNews rangeNews;
    private final Briefings briefings;
    private long reports;
    private boolean undelivered;
    private CompletableFuture<Void> nextReport = new CompletableFuture<>();
    private volatile boolean urgent = true;
    private boolean reporting;
    private long lastReportNanos;
    private long restNanos;
    private int listed;
    private long term;
    private long heardThrough;

    Reporter(
            AgentConfig config,
            Cluster cluster,
            LeaderLink link,
            LongFunction<Internal.NodeFigures> figures,
            BooleanSupplier halting,
            ObjLongConsumer<Internal.News> onNews) {
        this.halting = halting;
        rangeNews = new RangeNews(config.self().id(), config.random().nextLong());
        this.config = config;
        this.link = link;
        this.figures = figures;
        this.onNews = onNews;
        lastReportNanos = config.loop().nanoTime();
        gauges = new RangeGauges(
                config.loop(),
                config.store(),
                config.ranges().integrity().damage(),
                config.worker(),
                rangeNews,
                this::hurry);
        cluster.reportWarnings(gauges::warnings);
        briefings = new Briefings(cluster, config.roster(), link, rangeNews);
        retirer = new Retirer(cluster, config.ranges());
    }

    /** Asks for a report at the next tick. Any thread may call this. */
    void hurry() {
        urgent = true;
    }

    /** Completes once a report that began after this call has ended, and the write of its news too. */
    CompletableFuture<Void> reportNow() {
        CompletableFuture<Void> report = nextReport;
        restNanos = 0;
        hurry();
        tick();
        return report.thenCompose(_ -> config.host().afterViewWrite());
    }

    void tick() {
        long nowNanos = config.loop().nanoTime();
        long sinceNanos = nowNanos - lastReportNanos;
        briefings.tick();
        if (reporting || !link.hasLeader()) {
            return;
        }
        boolean due = sinceNanos >= restNanos
                && (urgent
                        || sinceNanos >= ReportPeriod.nanos(config.roster().size())
                        || config.roster().takeMissedAddress());
        if (!due) {
            // The rest of the news needs no new listing.
            if (!undelivered && heardThrough < rangeNews.latest()) {
                reporting = true;
                await(send());
            }
            return;
        }
        reporting = true;
        urgent = false;
        lastReportNanos = nowNanos;
        CompletableFuture<Void> ended = nextReport;
        nextReport = new CompletableFuture<>();
        await(list().thenCompose(_ -> report())).thenRun(() -> ended.complete(null));
    }

    private CompletableFuture<Void> list() {
        listed = 0;
        List<Long> watched = gauges.beginListing(config.roster().settings());
        return Futures.on(
                config.loop(),
                config.ranges().listChanges(watched, changes -> config.loop().execute(() -> take(changes))));
    }

    private void take(ReplicaChanges changes) {
        listed += changes.present().size();
        rangeNews.setIncomplete(changes.leavesSome());
        gauges.update(changes);
        retirer.update(changes);
    }

    private CompletableFuture<?> await(CompletableFuture<?> sent) {
        long before = heardThrough;
        return sent.handle((_, failure) -> {
            reporting = false;
            undelivered = failure != null;
            if (failure != null) {
                failed(failure);
            } else if (heardThrough != before && heardThrough < rangeNews.latest()) {
                config.loop().execute(this::tick);
            }
            return undelivered;
        });
    }

    private CompletableFuture<Void> report() {
        restNanos = Math.min(
                ReportPeriod.LEAST_NANOS,
                Math.max(listed * REST_NANOS_PER_REPLICA, config.roster().size() * REST_NANOS_PER_NODE));
        if (rangeNews.isIncomplete()) {
            // A listing that was slow has waited behind requests or elections, and the rest is less urgent than those.
            long tookNanos = config.loop().nanoTime() - lastReportNanos;
            restNanos = Math.clamp(RESTS_PER_LISTING * tookNanos, restNanos, ReportPeriod.LEAST_NANOS);
            hurry();
        }
        gauges.endListing();
        return send().thenAccept(news -> retirer.check(news.expectedReplicas()));
    }

    private CompletableFuture<Internal.News> send() {
        Internal.ReportRanges ranges = rangeNews.after(
                heardThrough,
                RangeNews.pageSize(config.tuning(), config.roster().size()));
        // The leader takes the versions as confirmed, so they must outlast a restart.
        ClusterView saved = Objects.requireNonNullElseGet(config.host().viewOnDisk(), config.founding()::firstView);
        DamageWatch.Needs needs = config.ranges().integrity().damage().needs();
        Set<Long> disputed = new TreeSet<>(needs.disputed());
        // One that has lost its dispute is damaged only once it has stopped applying.
        disputed.addAll(needs.differing());
        Internal.Report report = new Internal.Report(
                config.self().id(),
                config.self().address(),
                config.self().zone(),
                config.ranges().now(),
                saved.membersVersion(),
                saved.settings().version(),
                figures.apply(gauges.load()),
                retirer.digest(),
                ranges.changed(),
                new Internal.Condition(
                        ranges.run(),
                        ++reports,
                        halting.getAsBoolean(),
                        ranges.unled(),
                        new TreeSet<>(needs.damaged()),
                        config.host().doubtsNewRanges(),
                        disputed),
                ranges.stretch());
        Duration timeout = Duration.ofNanos(
                TIMEOUT_PERIODS * ReportPeriod.nanos(config.roster().size()));
        long askedNanos = config.host().steadyNanos();
        return link.call(report, timeout).thenApply(news -> {
            heardThrough = news.heardThrough();
            if (news.term() != term) {
                hurry();
            }
            term = news.term();
            onNews.accept(news, askedNanos);
            return news;
        });
    }

    private void failed(Throwable failure) {
        if (Futures.codeOf(failure) == ErrorCode.UNKNOWN) {
            link.doubt();
        } else {
            LOG.warn("The metadata leader refused this node's report: {}", Futures.messageOf(failure));
        }
    }
}
