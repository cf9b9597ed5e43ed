package io.stillframe.meta.agent;

import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.meta.Roster;
import io.stillframe.meta.calls.Internal;
import io.stillframe.meta.calls.ReportPeriod;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gives this node's news of ranges to the metadata voters that do not lead, so that the next leader has little to learn. */
final class Briefings {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** A voter that has restarted knows nothing, and can say so only in an answer. */
    private static final long SILENCE_NANOS_MAX = Duration.ofSeconds(5).toNanos();

    private final Cluster cluster;
    private final Roster roster;
    private final LeaderLink link;
    private final RangeNews news;
    private final Map<Integer, Voter> voters = new HashMap<>();

    Briefings(Cluster cluster, Roster roster, LeaderLink link, RangeNews news) {
        this.cluster = cluster;
        this.roster = roster;
        this.link = link;
        this.news = news;
    }

    void tick() {
        List<Integer> ids = roster.metaVoters().stream()
                .map(Member::id)
                .filter(id -> !link.leadsTo(id))
                .toList();
        voters.keySet().retainAll(ids);
        ids.forEach(id -> voters.computeIfAbsent(id, Voter::new).tick());
    }

    private final class Voter {
        private final int id;
        private long heardThrough;
        private long sentNanos = cluster.loop().nanoTime();
        private boolean sending;

        Voter(int id) {
            this.id = id;
        }

        void tick() {
            long pauseNanos = heardThrough < news.latest() ? ReportPeriod.nanos(roster.size()) : SILENCE_NANOS_MAX;
            if (!sending && cluster.loop().nanoTime() - sentNanos >= pauseNanos) {
                send();
            }
        }

        private void send() {
            sending = true;
            sentNanos = cluster.loop().nanoTime();
            Internal.ReportRanges page = news.after(heardThrough, RangeNews.pageSize(cluster.tuning(), roster.size()));
            cluster.call(id, page, TIMEOUT).whenComplete((heard, failure) -> {
                sending = false;
                if (failure == null && heard.through() != heardThrough) {
                    heardThrough = heard.through();
                    if (heardThrough < page.stretch().latest()) {
                        send();
                    }
                }
            });
        }
    }
}
