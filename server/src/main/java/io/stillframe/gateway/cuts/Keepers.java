package io.stillframe.gateway.cuts;

import io.stillframe.environment.Feature;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.Member;
import io.stillframe.meta.Roster;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The few nodes that keep notes. Every node picks the same from its list of members, without the metadata group. */
final class Keepers {
    private static final int COUNT = 5;
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Cluster cluster;
    private final Roster roster;

    Keepers(Cluster cluster, Roster roster) {
        this.cluster = cluster;
        this.roster = roster;
    }

    /** Calls them all and this node, and gives the answers so far once a majority of the keepers have answered. A doubtful answer counts only once no other can come. */
    <R> CompletableFuture<List<R>> callMajority(Call<R> call, Predicate<R> isDoubtful) {
        List<Integer> keepers = cluster.has(Feature.TRANSACTION_NOTES) ? choose() : List.of(cluster.nodeId());
        Tally<R> tally = new Tally<>(keepers.size());
        if (!keepers.contains(cluster.nodeId())) {
            cluster.call(cluster.nodeId(), call, TIMEOUT).thenAccept(tally.answers::add);
        }
        keepers.forEach(node -> cluster.call(node, call, TIMEOUT).whenComplete((answer, failure) -> {
            if (failure == null) {
                tally.onAnswer(answer, isDoubtful.test(answer));
            } else {
                tally.onFailure();
            }
        }));
        return tally.result;
    }

    /** The newest note of each process. */
    CompletableFuture<List<Note>> fetchNotes() {
        return callMajority(new Notebook.FetchNotes(), Notebook.Notes::isNew).thenApply(answers -> {
            Map<Long, Note> byRun = new LinkedHashMap<>();
            for (Notebook.Notes answer : answers) {
                answer.notes().forEach(note -> byRun.merge(note.run(), note, Keepers::newer));
            }
            return List.copyOf(byRun.values());
        });
    }

    /** One that was read from a disk may be older or newer than any other. */
    private static Note newer(Note one, Note other) {
        if (one.sequence() != Note.UNORDERED && other.sequence() != Note.UNORDERED) {
            return one.sequence() > other.sequence() ? one : other;
        }
        List<Topic> both =
                Stream.concat(one.topics().stream(), other.topics().stream()).toList();
        return new Note(
                one.node(), one.run(), Note.UNORDERED, both, one.prints() == null ? other.prints() : one.prints());
    }

    /** The zones take turns, so that the loss of one leaves a majority. */
    private List<Integer> choose() {
        record Candidate(int placeInZone, int node) {}
        Map<String, Integer> taken = new HashMap<>();
        List<Candidate> candidates = new ArrayList<>();
        for (int node : roster.nodes()) {
            Member member = roster.member(node);
            if (member != null && !member.dead()) {
                candidates.add(new Candidate(taken.merge(member.zone(), 1, Integer::sum), node));
            }
        }
        return candidates.isEmpty()
                ? List.of(cluster.nodeId())
                : candidates.stream()
                        .sorted(Comparator.comparingInt(Candidate::placeInZone))
                        .limit(COUNT)
                        .map(Candidate::node)
                        .toList();
    }

    private static final class Tally<R> {
        final List<R> answers = new ArrayList<>();
        final CompletableFuture<List<R>> result = new CompletableFuture<>();
        private final int keepers;
        private int sound;
        private int doubtful;
        private int failed;

        Tally(int keepers) {
            this.keepers = keepers;
        }

        void onAnswer(R answer, boolean isDoubtful) {
            answers.add(answer);
            if (isDoubtful) {
                doubtful++;
            } else {
                sound++;
            }
            decide();
        }

        void onFailure() {
            failed++;
            decide();
        }

        private void decide() {
            if (2 * failed >= keepers) {
                result.completeExceptionally(new StillframeException(
                        ErrorCode.UNAVAILABLE,
                        "this node reaches too few others to keep a transaction from being cut"));
            } else if (2 * sound > keepers || sound + doubtful + failed == keepers) {
                result.complete(List.copyOf(answers));
            }
        }
    }
}
