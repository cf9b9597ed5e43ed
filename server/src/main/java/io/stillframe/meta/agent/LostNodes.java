package io.stillframe.meta.agent;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.stillframe.meta.Cluster;
import io.stillframe.meta.ClusterView;
import io.stillframe.meta.Loss;
import io.stillframe.meta.Member;
import io.stillframe.meta.Roster;
import io.stillframe.meta.Settings;
import io.stillframe.meta.calls.Internal;
import io.stillframe.net.Connection.Role;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.ErrorCode;
import io.stillframe.protocol.StillframeException;
import io.stillframe.range.clock.Charter;
import io.stillframe.rpc.server.Bans;
import io.stillframe.runtime.Futures;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Shuts nodes out for good, without the metadata group, which may have been lost with them. A ban is the state
 * {@code REMOVED} in a node's own roster. See {@code journal/range-repair.md}.
 */
public final class LostNodes {

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    /** A lost machine often does not even refuse the connection. */
    private static final Duration TIMEOUT_OF_LOST = Duration.ofSeconds(1);

    /** Asks for the members that the caller may not know, and for what is known of the lost. */
    public record AskOfLost(List<Member> lost, boolean ban, long membersVersion, int highestId)
            implements Call<Testimony> {
        /** Asks only whether a member has been removed, and for all members.  */
        public static AskOfLost inquiry(Member member) {
            return new AskOfLost(List.of(member), false, 0, 0);
        }

        @JsonIgnore
        public boolean isInquiry() {
            return highestId == 0;
        }
    }

    /** Release 0.7.1 takes a node that gives no {@code release} for an older one. */
    public record Testimony(
            int from,
            List<Member> news,
            Settings settings,
            boolean awaited,
            boolean banned,
            long silentNanos,
            boolean mayKeepTime,
            int release) {}

    private final Cluster cluster;
    private final AgentConfig config;
    private final Roster roster;

    LostNodes(Cluster cluster, AgentConfig config) {
        this.cluster = cluster;
        this.config = config;
        this.roster = config.roster();
    }

    void register() {
        config.server().bans().follow(this::judge);
        cluster.handle(AskOfLost.class, Role.NODE, this::testify);
        cluster.handle(Loss.SurveyLoss.class, Role.NODE, this::survey);
    }

    private Bans.Verdict judge(int caller) {
        if (roster.isRemoved(caller)) {
            return Bans.Verdict.CALLER_REMOVED;
        }
        return roster.isRemoved(cluster.nodeId()) ? Bans.Verdict.SELF_REMOVED : Bans.Verdict.ADMITTED;
    }

    private CompletableFuture<Void> ban(List<Member> lost) {
        roster.remove(lost);
        return config.host().saveView(roster.view());
    }

    private CompletableFuture<Testimony> testify(AskOfLost call) {
        List<Integer> lost = call.lost().stream().map(Member::id).toList();
        CompletableFuture<Void> saved =
                call.ban() && !lost.contains(cluster.nodeId()) ? ban(call.lost()) : CompletableFuture.allOf();
        return saved.thenApply(_ -> new Testimony(
                cluster.nodeId(),
                roster.view().members().stream()
                        .filter(member -> member.version() > call.membersVersion() || member.id() > call.highestId())
                        .toList(),
                roster.settings(),
                !Collections.disjoint(lost, config.host().awaitedNodes()),
                lost.stream().allMatch(roster::isRemoved),
                lost.stream()
                        .mapToLong(config.server().bans()::silentNanos)
                        .min()
                        .orElse(0),
                mayKeepTime(lost),
                config.release()));
    }

    private boolean mayKeepTime(List<Integer> lost) {
        List<Charter> binding = config.ranges().timelines().standing().binding();
        return binding.isEmpty()
                || binding.stream()
                        .anyMatch(charter -> 2
                                        * charter.members().stream()
                                                .filter(lost::contains)
                                                .count()
                                >= charter.members().size());
    }

    private CompletableFuture<Loss> survey(Loss.SurveyLoss call) {
        List<Member> lost = roster.view().members().stream()
                .filter(member ->
                        call.named().contains(member.id()) || !member.state().mayReturn())
                .toList();
        List<Integer> survivors = survivorsOf(call);
        AskOfLost question = new AskOfLost(lost, call.ban(), roster.membersVersion(), roster.highestId());
        return Futures.all(call.named().stream().map(this::requireSilence).toList())
                .thenCompose(_ -> Futures.all(
                        survivors.stream().map(node -> ask(node, question)).toList()))
                .thenCompose(answers -> {
                    answers.forEach(answer -> answer.news().forEach(roster::hint));
                    return survivors.equals(survivorsOf(call))
                            ? completedFuture(sumUp(call, lost, answers))
                            : survey(call);
                });
    }

    private List<Integer> survivorsOf(Loss.SurveyLoss call) {
        return roster.nodes().stream()
                .filter(node -> !call.named().contains(node))
                .toList();
    }

    private CompletableFuture<Boolean> requireSilence(int node) {
        return cluster.call(node, new Internal.AskAwaited(), TIMEOUT_OF_LOST).handle((reply, failure) -> {
            if (failure == null && reply.from() == node) {
                throw new StillframeException(ErrorCode.ERR, "node " + node + " is running, so it is not lost");
            }
            return true;
        });
    }

    private CompletableFuture<Testimony> ask(int node, AskOfLost question) {
        return cluster.call(node, question, TIMEOUT).handle((answer, failure) -> {
            if (failure != null || answer.from() != node) {
                throw new StillframeException(
                        ErrorCode.UNAVAILABLE,
                        "node %d does not answer, and a repair needs every node that is left. Start it, or add it to --lost"
                                .formatted(node));
            }
            return answer;
        });
    }

    private Loss sumUp(Loss.SurveyLoss call, List<Member> lost, List<Testimony> answers) {
        for (int node : call.named()) {
            if (roster.member(node) == null) {
                throw new StillframeException(
                        ErrorCode.ERR, "there is no node " + node + "; the nodes are " + roster.nodes());
            }
        }
        List<Integer> lostIds = lost.stream().map(Member::id).toList();
        if (!lostIds.containsAll(call.named())) {
            throw new StillframeException(ErrorCode.UNAVAILABLE, "this node has only just heard of a lost one");
        }
        Map<Integer, Member> members = new TreeMap<>();
        Stream.concat(roster.view().members().stream(), answers.stream().flatMap(answer -> answer.news().stream()))
                .forEach(member -> members.merge(
                        member.id(),
                        member,
                        BinaryOperator.maxBy(
                                Comparator.comparingLong(Member::version).thenComparing(Member::state))));
        Settings settings = answers.stream()
                .map(Testimony::settings)
                .max(Comparator.comparingLong(Settings::version))
                .orElseThrow();
        return new Loss(
                new ClusterView(
                        settings,
                        List.copyOf(members.values()),
                        roster.view().metaVoters(),
                        roster.view().release()),
                lostIds,
                answers.stream().map(Testimony::from).toList(),
                answers.stream().anyMatch(Testimony::awaited),
                answers.stream().allMatch(Testimony::banned),
                answers.stream().mapToLong(Testimony::silentNanos).min().orElseThrow(),
                answers.stream().anyMatch(Testimony::mayKeepTime),
                answers.stream()
                        .mapToLong(answer -> answer.settings().version())
                        .min()
                        .orElseThrow());
    }
}
