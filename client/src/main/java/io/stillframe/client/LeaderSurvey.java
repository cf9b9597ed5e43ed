package io.stillframe.client;

import io.stillframe.protocol.FindLeaders;
import io.stillframe.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Asks about many leaderless ranges at once: one call to each of their members, and not three probes for each range.
 * So the few that get a leader during an outage are found soon, however many have none. See journal/leader-searches.md.
 */
final class LeaderSurvey {
    private static final int KEY_BYTES_PER_CALL_MAX = 64 << 10;

    private final Map<Integer, Question> questionsByNode = new TreeMap<>();

    private static final class Question {
        final List<LeaderSearch> searches = new ArrayList<>();
        int keyBytes;
    }

    void add(LeaderSearch search) {
        for (int node : search.members()) {
            Question question = questionsByNode.computeIfAbsent(node, unused -> new Question());
            if (question.keyBytes < KEY_BYTES_PER_CALL_MAX) {
                question.searches.add(search);
                question.keyBytes += search.key().length();
            }
        }
    }

    /** A node that is down leaves its ranges to the searches' own turns. */
    void ask(Nodes nodes, Consumer<LeaderSearch> onElected) {
        questionsByNode.forEach((node, question) -> {
            List<Key> keys = question.searches.stream().map(LeaderSearch::key).toList();
            nodes.askIfReady(node, new FindLeaders(keys)).thenAccept(reply -> {
                for (int i = 0; i < keys.size(); i++) {
                    LeaderSearch search = question.searches.get(i);
                    if (search.hearOfTerm(reply.terms().get(i))) {
                        onElected.accept(search);
                    }
                }
            });
        });
    }
}
