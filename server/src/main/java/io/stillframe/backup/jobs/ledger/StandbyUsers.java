package io.stillframe.backup.jobs.ledger;

import io.stillframe.access.User;
import io.stillframe.archive.format.UserNames;
import io.stillframe.meta.MetaLeader;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * Keeps rights that another cluster may have withdrawn from coming back. No backup holds rights, so a cluster that does not serve
 * hears only of some cuts, and late. What it has from its own time as the source, or from a switchover that did not end, is therefore
 * {@linkplain User#doubted doubted}. Only a switchover or {@code user set} ends the doubt, and any other opening suspends those users.
 */
public record StandbyUsers(MetaLeader leader) {
    /** Another cluster serves from now on. */
    public CompletableFuture<Void> doubt() {
        return leader.changeUsers(users -> users.replaceAll((_, user) -> user.withDoubt(true)), false);
    }

    /** For a standby. A revocation here stands, since that user's certificates may be in the wrong hands. */
    public CompletableFuture<Void> inherit(SortedMap<String, User> ofSource) {
        return leader.changeUsers(
                users -> {
                    users.replaceAll((name, own) -> own.doubted() && !ofSource.containsKey(name) ? own.suspend() : own);
                    ofSource.forEach((name, given) -> {
                        User own = users.get(name);
                        if (own == null
                                || !(own.revoked() || own.withDoubt(false).equals(given.withDoubt(false)))) {
                            users.put(name, given.withDoubt(true));
                        }
                    });
                },
                false);
    }

    /** For a standby that was promoted before its switchover had ended. What an operator has done here since is newer. */
    public CompletableFuture<Void> inheritLate(SortedMap<String, User> ofSource) {
        return leader.changeUsers(
                users -> ofSource.forEach((name, given) ->
                        users.merge(name, given.withDoubt(false), (own, late) -> own.suspended() == null ? own : late)),
                false);
    }

    /** What a backup saves. */
    UserNames names() {
        return new UserNames(namesOf(User::revoked), namesOf(User::admin));
    }

    private List<String> namesOf(Predicate<User> test) {
        return leader.settings().users().entrySet().stream()
                .filter(user -> test.test(user.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** For a standby, which only admins can use. It adds no name, since the job may yet be cancelled. */
    CompletableFuture<Void> withdraw(UserNames ofSource) {
        Set<String> revoked = Set.copyOf(ofSource.revoked());
        Set<String> admins = Set.copyOf(ofSource.admins());
        BiFunction<String, User, User> cut = (name, user) -> revoked.contains(name)
                ? User.REVOKED
                : user.doubted() && user.admin() && !admins.contains(name) ? user.suspend() : user;
        boolean cutsNone = leader.settings().users().entrySet().stream()
                .allMatch(user -> cut.apply(user.getKey(), user.getValue()).equals(user.getValue()));
        return cutsNone ? CompletableFuture.allOf() : leader.changeUsers(users -> users.replaceAll(cut), false);
    }

    /** As the cluster opens in its source's place. Only a switchover has brought that one's users as they last were. */
    CompletableFuture<Void> open(List<String> revoked, boolean bySwitchover) {
        return leader.changeUsers(
                users -> {
                    users.replaceAll(
                            (_, user) -> user.doubted() && !bySwitchover ? user.suspend() : user.withDoubt(false));
                    revoked.forEach(name -> users.put(name, User.REVOKED));
                },
                !bySwitchover && leader.settings().users().values().stream().anyMatch(User::isShutOut));
    }

    /** A former leader may have suspended them, and died before every node had heard. */
    CompletableFuture<Void> suspendDoubted() {
        return leader.changeUsers(
                users -> users.replaceAll((_, user) -> user.doubted() ? user.suspend() : user),
                leader.settings().users().values().stream().anyMatch(user -> user.suspended() != null));
    }
}
