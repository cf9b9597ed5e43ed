package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Chooses chains by what the log says, and reads only the manifests of the backups that it has chosen. */
record Chooser(Views views, Manifests manifests, Keyring keys, CatalogNames catalogNames) {
    /** A chain, and the reading that it was chosen from. */
    record Chosen(Chain chain, Contents contents) {}

    /** See {@link Contents#chain}. */
    Chosen at(Scope scope, @Nullable Long asOf, @Nullable String clusterId, boolean quick) {
        return Objects.requireNonNull(choose(
                scope, view -> view.contents().chain(asOf, clusterId, keys, mayBeLater(view, quick))));
    }

    /** Null if the choice is. If a manifest turns out to be damaged, it chooses again without that backup. */
    @Nullable
    Chosen choose(Scope scope, Function<View, @Nullable Route> choice) {
        Set<String> suspects = new HashSet<>();
        while (true) {
            View view = views.view(scope, suspects);
            Route route = choice.apply(view);
            if (route == null) {
                return null;
            }
            route.backups().forEach(keys::requireOpens);
            try {
                return new Chosen(manifests.open(route), view.contents());
            } catch (ArchiveException failure) {
                if (!suspects.addAll(route.ids())) {
                    throw failure;
                }
                manifests.forget(route.ids());
            }
        }
    }

    /**
     * Whether a backup whose manifest is damaged may have a later state than another. The log knows, unless the damage is
     * older than the log. A job that was started earlier may have waited for its time, so then only its files can clear it.
     *
     * @param quick whether to go by its id alone, in place of listing those
     */
    BiPredicate<String, BackupSummary> mayBeLater(View view, boolean quick) {
        return (id, other) -> {
            BackupSummary listed = view.hidden().get(id);
            return listed != null
                    ? listed.asOf() > other.asOf()
                    : !other.isLaterThan(id) || (!quick && catalogNames.timeOf(id) > other.asOf());
        };
    }

    /** The backups with these ids and, in place of each round that has been deleted since, those that replaced it. Oldest first. */
    private List<BackupSummary> present(List<String> ids, Map<String, Manifest> found) {
        Set<BackupSummary> backups = new TreeSet<>(BackupSummary.OLDEST_FIRST);
        found.values().forEach(backup -> backups.add(manifests.summaryOf(backup)));
        View view = null;
        for (String id : ids.stream().filter(id -> !found.containsKey(id)).toList()) {
            RoundId round = RoundId.parse(id);
            if (round == null) {
                throw Manifests.noSuchBackup(id);
            }
            // The rounds are in order, so the first one's scope has all.
            view = view != null ? view : views.view(Scope.since(round.from()));
            backups.addAll(replacing(round, view.contents()));
        }
        return List.copyOf(backups);
    }

    /** Opens a route through the backups with these ids, or those that have replaced them. */
    Chain reopen(List<String> ids, Function<List<BackupSummary>, Route> choice) {
        Map<String, Manifest> found =
                manifests.findAll(ids).stream().collect(Collectors.toMap(Manifest::id, backup -> backup));
        Route route = choice.apply(present(ids, found));
        route.backups().forEach(keys::requireOpens);
        return new Chain(
                route,
                route.backups().stream()
                        .map(backup ->
                                Objects.requireNonNullElseGet(found.get(backup.id()), () -> manifests.open(backup)))
                        .toList());
    }

    private List<BackupSummary> replacing(RoundId round, Contents contents) {
        RestorableTimes present = new RestorableTimes(contents.backups());
        List<BackupSummary> wider = present.only(keys::opens).replacing(round);
        // One with a later key may have replaced it, or one that cannot be read. The caller must hear of either.
        wider = wider.isEmpty() ? present.replacing(round) : wider;
        if (wider.isEmpty()) {
            contents.requireNoneUnreadable();
            throw Manifests.noSuchBackup(round.toString());
        }
        return wider;
    }
}
