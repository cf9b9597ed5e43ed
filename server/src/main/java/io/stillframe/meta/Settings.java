package io.stillframe.meta;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.stillframe.access.User;
import io.stillframe.history.Branch;
import io.stillframe.history.Branches;
import io.stillframe.protocol.FindSuccessor;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The value of every {@link Setting} at one moment. Values are parsed on each use, so hot paths keep their own copy.
 *
 * @param version rises with every change
 * @param changed the settings that have been set, as written
 * @param borrowed the names of those that give way to a source's when the cluster next opens: what an unfinished or abandoned
 *     restore has set, and what it had as a source. They are in the same row, so that an operator's value never passes for one
 * @param users the named users, revoked ones included. They reach the nodes as settings do, but no backup holds them
 * @param branches the {@link Branches} of history, which reach the nodes in the same way
 * @param fence why clients are shut out, while they are
 * @param lookout how a node can look for a successor without the metadata leader, while the cluster serves
 */
public record Settings(
        long version,
        SortedMap<String, String> changed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> borrowed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) SortedMap<String, User> users,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Branch> branches,
        @JsonInclude(JsonInclude.Include.NON_NULL) FindSuccessor.@Nullable Reply fence,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Lookout lookout) {
    public static final Settings DEFAULTS = new Settings(0, Collections.emptySortedMap());

    public Settings {
        borrowed = Objects.requireNonNullElse(borrowed, List.of());
        users = Objects.requireNonNullElse(users, Collections.emptySortedMap());
        branches = Objects.requireNonNullElse(branches, List.of());
    }

    public Settings(long version, SortedMap<String, String> changed) {
        this(version, changed, List.of(), Collections.emptySortedMap(), List.of(), null, null);
    }

    public <T> T get(Setting<T> setting) {
        return setting.parse(text(setting));
    }

    public String text(Setting<?> setting) {
        if (setting == Setting.RANGE_MAX_SIZE && !isSet(setting)) {
            return text(Setting.RANGE_AUTO_SIZE);
        }
        return changed.getOrDefault(setting.name(), setting.defaultText());
    }

    public boolean isSet(Setting<?> setting) {
        return changed.containsKey(setting.name());
    }

    /** Refuses an unknown name or a bad value. */
    public Settings with(String name, String value) {
        Setting.named(name).parse(value);
        SortedMap<String, String> next = new TreeMap<>(changed);
        next.put(name, value);
        return next(next, borrowed.stream().filter(other -> !other.equals(name)).toList());
    }

    public Settings withUser(String name, User user) {
        SortedMap<String, User> next = new TreeMap<>(users);
        next.put(name, user);
        return withUsers(next);
    }

    public Settings withUsers(SortedMap<String, User> next) {
        return new Settings(
                version + 1, changed, borrowed, Collections.unmodifiableSortedMap(next), branches, fence, lookout);
    }

    public Settings with(Branches next) {
        return next.all().equals(branches)
                ? this
                : new Settings(version + 1, changed, borrowed, users, next.all(), fence, lookout);
    }

    public Settings withFence(FindSuccessor.@Nullable Reply notice) {
        return Objects.equals(notice, fence)
                ? this
                : new Settings(version + 1, changed, borrowed, users, branches, notice, lookout);
    }

    public Settings withLookout(@Nullable Lookout next) {
        return Objects.equals(next, lookout)
                ? this
                : new Settings(version + 1, changed, borrowed, users, branches, fence, next);
    }

    /**
     * Takes a backup's values in place of those that were borrowed before, except where an operator has set one. The
     * version rises only if that changes something.
     */
    public Settings inheriting(SortedMap<String, String> values, boolean forGood) {
        SortedMap<String, String> next = new TreeMap<>(changed);
        next.keySet().removeAll(borrowed);
        List<String> taken =
                values.keySet().stream().filter(name -> !next.containsKey(name)).toList();
        taken.forEach(name -> next.put(name, values.get(name)));
        List<String> nextBorrowed = forGood ? List.of() : taken;
        return next.equals(changed) && nextBorrowed.equals(borrowed) ? this : next(next, nextBorrowed);
    }

    /** With the same values, of which none counts as an operator's any more. */
    public Settings disowned() {
        return borrowed.size() == changed.size() ? this : next(changed, List.copyOf(changed.keySet()));
    }

    private Settings next(SortedMap<String, String> values, List<String> nextBorrowed) {
        return new Settings(
                version + 1, Collections.unmodifiableSortedMap(values), nextBorrowed, users, branches, fence, lookout);
    }
}
