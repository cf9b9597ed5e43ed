package io.stillframe.archive.inventory;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.chain.Chain;
import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.Manifests;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.BorrowedId;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a collection into a {@link View}, and opens the chain that is chosen from that. It reads only the manifests that it must.
 *
 * @param beyondTheLog if given, its views also have the backups that the log lacks
 */
public record ChainChooser(Inventory inventory, @Nullable BeyondTheLog beyondTheLog) {
    /** A chain, and the reading that it was chosen from. */
    public record Chosen(Chain chain, View view) {}

    public ChainChooser(Inventory inventory) {
        this(inventory, null);
    }

    /** One that looks beyond the last listed backup of the cluster or, given none, of any. */
    public ChainChooser lookingFurther(@Nullable String clusterId) {
        return new ChainChooser(inventory, new BeyondTheLog(inventory.destination(), inventory, clusterId));
    }

    /** One that looks as far as it must for that time, or for the newest state. */
    public ChainChooser reaching(@Nullable Long asOf, @Nullable String clusterId) {
        ChainChooser further = lookingFurther(clusterId);
        return asOf == null || asOf > requireNonNull(further.beyondTheLog).endOfLog() ? further : this;
    }

    public View view(Scope scope) {
        return view(scope, Set.of());
    }

    /** For a choice that gives a route or refuses. */
    public Chosen require(Scope scope, Function<View, ChainOutline> choice) {
        return requireNonNull(choose(scope, choice));
    }

    /** Null if the choice is. If a manifest turns out to be damaged, it chooses again without that backup. */
    public @Nullable Chosen choose(Scope scope, Function<View, ? extends @Nullable ChainOutline> choice) {
        Set<String> suspects = new HashSet<>();
        while (true) {
            View view = view(scope, suspects);
            ChainOutline own = choice.apply(view);
            if (own == null) {
                return null;
            }
            own.backups().forEach(inventory.keys()::requireOpens);
            ChainOutline route = view.completed(own);
            route.withLent().forEach(inventory.keys()::requireOpens);
            try {
                return new Chosen(inventory.manifests().open(route), view);
            } catch (ArchiveException failure) {
                List<String> ids =
                        route.withLent().stream().map(BackupSummary::id).toList();
                if (!suspects.addAll(ids)) {
                    throw failure;
                }
                inventory.manifests().forget(ids);
            }
        }
    }

    /** The same for one who wants only the chain. */
    public @Nullable Chain chain(Scope scope, Function<View, @Nullable ChainOutline> choice) {
        Chosen chosen = choose(scope, choice);
        return chosen == null ? null : chosen.chain();
    }

    /** Opens a route through the backups with these {@linkplain Chain#ids ids}, or those that have replaced them. */
    public Chain reopen(List<String> ids, Function<List<BackupSummary>, ChainOutline> choice) {
        Manifests manifests = inventory.manifests();
        Map<String, Manifest> found =
                manifests.findAll(ids).stream().collect(Collectors.toMap(Manifest::id, backup -> backup));
        Iterator<List<String>> segments = segmentsOf(ids, found).iterator();
        ChainOutline own = choice.apply(present(segments.next(), found));
        ChainOutline route = own.completedBy(borrowed -> !segments.hasNext()
                ? null
                : new RestorableTimes(present(segments.next(), found))
                        .of(borrowed.loan().lender())
                        .at(borrowed.loan().asOf(), inventory.keys()));
        route = route != null ? route : view(Scope.ALL).completed(own);
        route.withLent().forEach(inventory.keys()::requireOpens);
        return new Chain(
                route, backup -> Objects.requireNonNullElseGet(found.get(backup.id()), () -> manifests.open(backup)));
    }

    /** The ids of a chain's own backups, then its lender's, and so on. Each lender's begin with a full. */
    private static List<List<String>> segmentsOf(List<String> ids, Map<String, Manifest> found) {
        List<List<String>> segments = new ArrayList<>(List.of(new ArrayList<>()));
        for (String id : ids) {
            List<String> last = segments.getLast();
            Manifest backup = found.get(id);
            if (backup != null && backup.startsChain() && !last.isEmpty() && BorrowedId.isBorrowed(last.getFirst())) {
                segments.add(new ArrayList<>());
            }
            segments.getLast().add(id);
        }
        return segments;
    }

    private View view(Scope scope, Set<String> checked) {
        return beyondTheLog == null ? inventory.view(scope, checked) : beyondTheLog.view(scope, checked);
    }

    /** The backups with these ids and, in place of each round that has been deleted since, those that replaced it. Oldest first. */
    private List<BackupSummary> present(List<String> ids, Map<String, Manifest> found) {
        Set<BackupSummary> backups = new TreeSet<>(BackupSummary.OLDEST_FIRST);
        ids.stream()
                .flatMap(id -> Stream.ofNullable(found.get(id)))
                .forEach(backup -> backups.add(inventory.manifests().summaryOf(backup)));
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
