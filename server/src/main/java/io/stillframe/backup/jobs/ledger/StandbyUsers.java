package io.stillframe.backup.jobs.ledger;

import io.stillframe.access.User;
import io.stillframe.meta.MetaLeader;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps rights that another cluster may have withdrawn from coming back. No backup holds users, so a cluster that does not serve
 * hears of no change. What it has from its own time as the source, or from a switchover that did not end, is therefore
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

    CompletableFuture<Void> confirm() {
        return leader.changeUsers(users -> users.replaceAll((_, user) -> user.withDoubt(false)), false);
    }

    /** A former leader may have suspended them, and died before every node had heard. */
    CompletableFuture<Void> suspendDoubted() {
        return leader.changeUsers(
                users -> users.replaceAll((_, user) -> user.doubted() ? user.suspend() : user),
                leader.settings().users().values().stream().anyMatch(user -> user.suspended() != null));
    }
}
