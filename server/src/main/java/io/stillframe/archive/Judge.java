package io.stillframe.archive;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a collection into a {@link View}, and opens the chain that is chosen from that. It reads only the manifests that it must.
 *
 * @param beyondTheLog if given, its views also have the backups that the log lacks
 */
record Judge(Inventory inventory, @Nullable BeyondTheLog beyondTheLog) {
    /** A chain, and the reading that it was chosen from. */
    record Chosen(Chain chain, View view) {}

    Judge(Inventory inventory) {
        this(inventory, null);
    }

    /** One that looks beyond the last listed backup of the cluster or, given none, of any. */
    Judge lookingFurther(@Nullable String clusterId) {
        return new Judge(inventory, new BeyondTheLog(inventory.destination(), inventory, clusterId));
    }

    /** One that looks as far as it must for that time, or for the newest state. */
    Judge reaching(@Nullable Long asOf, @Nullable String clusterId) {
        Judge further = lookingFurther(clusterId);
        return asOf == null || asOf > requireNonNull(further.beyondTheLog).endOfLog() ? further : this;
    }

    View view(Scope scope) {
        return view(scope, Set.of());
    }

    /** For a choice that gives a route or refuses. */
    Chosen require(Scope scope, Function<View, Route> choice) {
        return requireNonNull(choose(scope, choice));
    }

    /** Null if the choice is. If a manifest turns out to be damaged, it chooses again without that backup. */
    @Nullable
    Chosen choose(Scope scope, Function<View, ? extends @Nullable Route> choice) {
        Set<String> suspects = new HashSet<>();
        while (true) {
            View view = view(scope, suspects);
            Route route = choice.apply(view);
            if (route == null) {
                return null;
            }
            route.backups().forEach(inventory.keys()::requireOpens);
            try {
                return new Chosen(inventory.manifests().open(route), view);
            } catch (ArchiveException failure) {
                if (!suspects.addAll(route.ids())) {
                    throw failure;
                }
                inventory.manifests().forget(route.ids());
            }
        }
    }

    /** The same for one who wants only the chain. */
    @Nullable
    Chain chain(Scope scope, Function<View, @Nullable Route> choice) {
        Chosen chosen = choose(scope, choice);
        return chosen == null ? null : chosen.chain();
    }

    /** Opens a route through the backups with these ids, or those that have replaced them. */
    Chain reopen(List<String> ids, Function<List<BackupSummary>, Route> choice) {
        Manifests manifests = inventory.manifests();
        Map<String, Manifest> found =
                manifests.findAll(ids).stream().collect(Collectors.toMap(Manifest::id, backup -> backup));
        Route route = choice.apply(present(ids, found));
        route.backups().forEach(inventory.keys()::requireOpens);
        return new Chain(
                route,
                route.backups().stream()
                        .map(backup ->
                                Objects.requireNonNullElseGet(found.get(backup.id()), () -> manifests.open(backup)))
                        .toList());
    }

    private View view(Scope scope, Set<String> checked) {
        return beyondTheLog == null ? inventory.view(scope, checked) : beyondTheLog.view(scope, checked);
    }

    /** The backups with these ids and, in place of each round that has been deleted since, those that replaced it. Oldest first. */
    private List<BackupSummary> present(List<String> ids, Map<String, Manifest> found) {
        Set<BackupSummary> backups = new TreeSet<>(BackupSummary.OLDEST_FIRST);
        found.values().forEach(backup -> backups.add(inventory.manifests().summaryOf(backup)));
        // The first round may begin before the chain's full, and what replaced that part of it may have been pruned.
        long fullAsOf = backups.stream()
                .filter(BackupSummary::startsChain)
                .mapToLong(BackupSummary::asOf)
                .max()
                .orElse(Long.MIN_VALUE);
        View view = null;
        for (String id : ids.stream().filter(id -> !found.containsKey(id)).toList()) {
            RoundId round = RoundId.parse(id);
            if (round == null) {
                throw Manifests.noSuchBackup(id);
            }
            // The rounds are in order, so the first one's scope has all.
            view = view != null ? view : view(Scope.since(round.from()));
            backups.addAll(replacing(round, Math.max(round.from(), fullAsOf), view));
        }
        return List.copyOf(backups);
    }

    private static List<BackupSummary> replacing(RoundId round, long from, View view) {
        List<BackupSummary> wider =
                view.fitFor(Purpose.READING.barring(Standing.OTHER_KEY)).standingInFor(round, from);
        // One with a later key may have replaced it, or one that cannot be read. The caller must hear of either.
        wider = wider.isEmpty() ? view.fitFor(Purpose.READING).standingInFor(round, from) : wider;
        if (wider.isEmpty()) {
            view.contents().requireNoneUnreadable();
            throw Manifests.noSuchBackup(round.toString());
        }
        return wider;
    }
}
