package io.stillframe.meta;

import io.stillframe.access.User;
import io.stillframe.history.Branch;
import io.stillframe.history.Branches;
import io.stillframe.meta.placement.SizeMap;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.FindSuccessor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Route;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.UnsettledPeriod;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One term as the metadata leader, for services that run beside it, on the jobs' loop. What it shows includes
 * commits that are still on their way. When the term ends, throw away everything built on it.
 */
public interface MetaLeader {
    /** Higher for every later leader. */
    long term();

    /** Whether the term goes on, as far as this node knows. Another may have become leader within the last second. */
    boolean isLeading();

    CompletableFuture<Void> ended();

    /** Runs a task again and again until the term ends. */
    void repeat(Duration period, Runnable task);

    /** Loads a table. Ask once a term for each name, which has no slash. */
    <T> MetaTable<T> table(String name, Class<T> rowType);

    /** Starts an atomic change to tables and protections. */
    Changes changes();

    /**
     * Answers a kind of call during this term. A reply is held until every commit begun before it is durable, so a
     * handler may answer from memory.
     */
    <R, C extends Call<R>> void handle(Class<C> type, Function<C, CompletableFuture<R>> handler);

    Founding founding();

    /** About when the cluster was formed. It is far in the past in its first seconds, or if a release before 0.7.1 formed it. */
    long foundedAt();

    /** True unless the cluster is known to have existed at that time. */
    boolean mayPrecedeFounding(long timestamp);

    Settings settings();

    /** The change runs on another loop, and must leave the users alone. It completes as {@link #noteBranches} does. */
    CompletableFuture<?> changeSettings(UnaryOperator<Settings> change);

    /**
     * Refuses while a switchover has paused the cluster, or has closed it and is unfinished. The standby has been given the settings,
     * schedules and users by then, so call it in the turn that commits an operator's change to those.
     */
    void requireNoSwitchover();

    /** Says whether the switchover that has closed the cluster, if any, is unfinished. A term begins by assuming so. */
    void noteSwitchover(boolean unfinished);

    /** See {@link Branches#with}. It completes once that is durable, and every live node has been told. */
    CompletableFuture<?> noteBranches(List<Branch> branches);

    /** Tells the nodes why clients are shut out, or with null that they are not. It completes as {@link #noteBranches} does. */
    CompletableFuture<?> noteFence(FindSuccessor.@Nullable Reply notice);

    /**
     * The change runs on another loop, and adds or replaces users in a copy of them. If it changes any rights, or with {@code alwaysWaits},
     * the future completes once no node serves by former rights.
     */
    CompletableFuture<Void> changeUsers(Consumer<SortedMap<String, User>> change, boolean alwaysWaits);

    /** When cluster time may not have been the time of day, in order, back to the {@link #gcThreshold}. */
    List<UnsettledPeriod> unsettledPeriods();

    /** Running time, as it is when cluster time on this node shows {@code now}. */
    RunningTime runningTime(long now);

    /** The oldest timestamp that can still be protected. */
    long gcThreshold();

    List<Protection> protections();

    /** Every node that has not been removed, by id, as of a moment ago. */
    List<NodeStatus> nodes();

    /** Whether the node has reported in the last few seconds. A new leader gives each node that long. */
    boolean isLive(int node);

    /** The directory's hint for a key. There always is one, but it may be out of date. */
    Route route(Key key);

    /** Hints that tile the span, in key order. The first and last may reach beyond it. */
    List<Route> routes(Span span);

    List<Integer> metaVoters();

    /** The ranges' last reported sizes, history included. This walks the whole directory. */
    SizeMap sizes();

    /**
     * Prepares for a bulk load: makes each key's group start a range, unpinned, and gives placement a few seconds to
     * spread those ranges over the nodes while they are empty.
     */
    CompletableFuture<Void> splitAndScatter(List<Key> keys);

    /** Makes each key, of which the list is in order, start a range. No automatic merge undoes a pinned split. */
    CompletableFuture<Void> split(List<Key> keys, boolean pinned);

    /** The other nodes that are fit and willing to lead the metadata group. */
    CompletableFuture<List<Integer>> heirs();

    /** Asks one of the {@link #heirs} to lead. If it does, this term ends. */
    CompletableFuture<Void> handOver(int heir);

    /** Adds a source of warnings to {@code status}, such as missed backups. */
    void addWarnings(Supplier<List<String>> source);

    /** Says where {@code status} finds the cluster's role. */
    void reportRole(Supplier<Admin.RoleInfo> source);

    /** Says where {@code status} finds the lag of continuous backup, in seconds. */
    void reportBackupLag(Supplier<@Nullable Double> source);

    /** The same for the age of the oldest span in which merged fulls are unproved. */
    void reportUnprovedAge(Supplier<@Nullable Double> source);
}
