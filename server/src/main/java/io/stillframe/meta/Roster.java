package io.stillframe.meta;

import io.stillframe.environment.Feature;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's copy of the membership and the settings. The control loop changes it; any thread reads it. */
public final class Roster {
    private final Consumer<ClusterView> save;
    private volatile NavigableMap<Integer, Member> members = new TreeMap<>();
    private volatile Settings settings;
    private volatile List<Integer> metaVoters;
    private volatile int release;
    private volatile boolean missedAddress;
    private long membersVersion;

    /** See {@link #redirect}. They are not saved, and not passed on. */
    private final Map<Integer, String> detours = new ConcurrentSkipListMap<>();

    /** {@code save} is given the whole view after each change, and must not block. */
    public Roster(ClusterView saved, Consumer<ClusterView> save) {
        this.save = save;
        settings = saved.settings();
        metaVoters = saved.metaVoters();
        release = saved.release();
        putAll(saved.members());
        membersVersion = saved.membersVersion();
    }

    /** Null if the node is unknown, or will never be back. */
    public @Nullable String addressOf(int node) {
        Member member = members.get(node);
        if (member == null) {
            missedAddress = true;
        }
        String detour = isRemoved(node) ? null : detours.get(node);
        return detour == null && member != null && member.state().mayReturn() ? member.address() : detour;
    }

    /**
     * Sends what is meant for a member to where it has been found, until the leader has news of it. Only a leader changes
     * an address or takes a replaced node back, and there can be none while its voters cannot find each other.
     */
    public void redirect(int node, String address) {
        detours.put(node, address);
    }

    public void endRedirection(int node) {
        detours.remove(node);
    }

    public List<Integer> redirected() {
        return List.copyOf(detours.keySet());
    }

    /** The addresses of the metadata group's voters. */
    public List<String> seeds() {
        return metaVoters().stream().map(Member::address).toList();
    }

    public Settings settings() {
        return settings;
    }

    /** See {@link Cluster#has}. */
    public boolean has(Feature feature) {
        return hasReached(feature.release());
    }

    /** Whether the cluster has reached that step of {@code Release}. */
    public boolean hasReached(int wanted) {
        return release >= wanted;
    }

    public @Nullable Member member(int node) {
        return members.get(node);
    }

    /**
     * Whether the disk that answers at a member's address has taken its place, and has not only swapped addresses. Of a
     * disk that the leader has told of, the leader would have said so.
     */
    public boolean isReplacedBy(Member former, String token) {
        return members.values().stream()
                .filter(member -> member.token().equals(token))
                .allMatch(member -> member.version() == 0
                        && member.id() > former.id()
                        && member.address().equals(former.address()));
    }

    /** The nodes whose place this one has taken at its address. */
    public List<Integer> replacedBy(int node) {
        Member successor = members.get(node);
        return members.values().stream()
                .filter(member -> member.state() == NodeStatus.State.REPLACED)
                .filter(member -> successor != null && member.address().equals(successor.address()))
                .map(Member::id)
                .toList();
    }

    /** The nodes that may be running, by id. */
    public List<Integer> nodes() {
        return members.values().stream()
                .filter(member -> member.state().mayReturn())
                .map(Member::id)
                .toList();
    }

    /** The nodes that the metadata leader has {@linkplain Member#dead given up on}. */
    public List<Integer> dead() {
        return members.values().stream().filter(Member::dead).map(Member::id).toList();
    }

    public int highestId() {
        return members.lastKey();
    }

    public int size() {
        return members.size();
    }

    public List<Member> metaVoters() {
        return metaVoters.stream()
                .flatMap(id -> Stream.ofNullable(members.get(id)))
                .toList();
    }

    public long membersVersion() {
        return membersVersion;
    }

    /** Whether anyone has asked for an unknown node since the last call, which makes it worth asking for news. */
    public boolean takeMissedAddress() {
        boolean missed = missedAddress;
        missedAddress = false;
        return missed;
    }

    /** Takes in the leader's news, which holds every member changed after {@link #membersVersion()}. */
    public void update(ClusterView news) {
        boolean newSettings = news.settings().version() > settings.version();
        boolean newRelease = news.release() > release;
        if (newSettings
                || newRelease
                || !news.members().isEmpty()
                || !news.metaVoters().equals(metaVoters)) {
            settings = newSettings ? news.settings() : settings;
            metaVoters = news.metaVoters();
            release = Math.max(release, news.release());
            putAll(news.members());
            membersVersion = Math.max(membersVersion, news.membersVersion());
            save.accept(view());
        }
    }

    /** Takes in settings that a peer has from a leader, if they are newer. */
    public void update(Settings heard) {
        update(new ClusterView(heard, List.of(), metaVoters, release));
    }

    /** Takes in the release that the metadata's rows name. */
    public void reach(int noted) {
        update(new ClusterView(settings, List.of(), metaVoters, noted));
    }

    public ClusterView view() {
        return new ClusterView(settings, List.copyOf(members.values()), metaVoters, release);
    }

    /** Once true it stays so, whatever a leader or a peer says. */
    public boolean isRemoved(int node) {
        Member member = members.get(node);
        return member != null && member.state() == NodeStatus.State.REMOVED;
    }

    /** Removes nodes ahead of the leader, which there may not be. The caller saves the view. */
    public void remove(List<Member> lost) {
        putAll(lost.stream()
                .map(member ->
                        members.getOrDefault(member.id(), member.withVersion(0)).withState(NodeStatus.State.REMOVED))
                .toList());
    }

    /** Notes a member heard of from a peer. Its version does not rise, so that the leader still sends all that came before. */
    public void hint(Member member) {
        Member known = members.get(member.id());
        if (known == null
                && members.values().stream().anyMatch(other -> other.token().equals(member.token()))) {
            // A known disk under another id has a damaged identity, and its word would make sound disks look old.
            return;
        }
        if (known == null || (known.version() < member.version() && changesWhereItIs(known, member))) {
            long version = known == null ? 0 : known.version();
            putAll(List.of(
                    new Member(member.id(), member.token(), member.address(), member.zone(), member.state(), version)));
        }
    }

    private static boolean changesWhereItIs(Member known, Member heard) {
        return !known.address().equals(heard.address()) || !heard.state().mayReturn();
    }

    private void putAll(List<Member> changed) {
        NavigableMap<Integer, Member> next = new TreeMap<>(members);
        for (Member member : changed) {
            Member before =
                    next.put(member.id(), isRemoved(member.id()) ? member.withState(NodeStatus.State.REMOVED) : member);
            if (before != null && (!before.address().equals(member.address()) || before.state() != member.state())) {
                detours.remove(member.id());
            }
        }
        members = next;
    }
}
