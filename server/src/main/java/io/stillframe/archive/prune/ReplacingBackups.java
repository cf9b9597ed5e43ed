package io.stillframe.archive.prune;

import static java.util.Objects.requireNonNull;

import io.stillframe.archive.chain.ChainOutline;
import io.stillframe.archive.chain.Line;
import io.stillframe.archive.chain.Moments;
import io.stillframe.archive.chain.RestorableTimes;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.Window;
import io.stillframe.archive.inventory.Purpose;
import io.stillframe.archive.inventory.View;
import io.stillframe.archive.prune.Eraser.Deletion;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The backups that take over from those that a deletion removes. If they are sound, every moment that stays listed and
 * had a sound chain still has one, whichever other backups are damaged. See journal/safe-deletion.md.
 */
final class ReplacingBackups {
    private final List<BackupSummary> going;
    private final RestorableTimes staying;
    private final RestorableTimes favoured;
    private final long keptFrom;
    private final Set<BackupSummary> all;

    ReplacingBackups(View view, Deletion deletion) {
        Set<String> ids = Set.copyOf(deletion.ids());
        RestorableTimes before = view.fitFor(Purpose.KEEPING);
        going = before.only(backup -> ids.contains(backup.id())).all();
        staying = before.without(ids).without(view.leaving()).backed();
        all = new LinkedHashSet<>(deletion.inFavourOf());
        favoured = staying.only(all::contains);
        keptFrom = deletion.keptFrom();
        going.reversed().forEach(backup -> all.addAll(of(backup)));
        all.addAll(staying.lentToAny(all));
    }

    /** Each must have been read back. */
    Set<BackupSummary> all() {
        return all;
    }

    /** The rest of their chains. No moment comes to depend on these, so only their manifests are checked. */
    Set<BackupSummary> links() {
        Set<BackupSummary> links =
                staying.linksTo(Stream.concat(going.stream(), all.stream()).toList());
        links.addAll(staying.lentToAny(links));
        return links;
    }

    private List<BackupSummary> of(BackupSummary backup) {
        // Every chain that had such a backup had reached its start without it, and that moment is kept too.
        boolean startIsKept = !backup.startsChain() && backup.from() >= keptFrom;
        if (startIsKept) {
            for (RestorableTimes among : List.of(favoured, staying)) {
                List<BackupSummary> bridge = among.lineOf(backup).across(backup.from(), backup.asOf());
                if (!bridge.isEmpty()) {
                    return bridge;
                }
            }
        }
        Line own = staying.lineOf(backup);
        List<BackupSummary> heirs = new ArrayList<>();
        if (backup.asOf() >= keptFrom) {
            long first = startIsKept ? backup.from() + 1 : Math.max(backup.firstRestorable(), keptFrom);
            Window moments = new Window(Math.min(first, backup.asOf()), backup.asOf());
            chainsOver(moments, backup.clusterId(), backup.encrypted()).stream()
                    .filter(link -> !startIsKept || link.asOf() > backup.from())
                    .forEach(heirs::add);
            for (Window lost :
                    new Moments(List.of(moments)).without(own.covered()).windows()) {
                heirs.addAll(chainsOver(lost, backup.clusterId(), !backup.encrypted()));
            }
        }
        if (backup.asOf() < keptFrom || !staying.reaches(backup)) {
            heirs.addAll(nextStartAfter(backup));
        }
        return heirs;
    }

    /** A restore prefers the next full anyway, but if that is damaged, the way round it was through this backup. */
    private List<BackupSummary> nextStartAfter(BackupSummary backup) {
        for (boolean encrypted : List.of(backup.encrypted(), !backup.encrypted())) {
            OptionalLong next =
                    staying.line(backup.clusterId(), encrypted).covered().firstFrom(Math.max(backup.asOf(), keptFrom));
            if (next.isPresent()) {
                return chainsOver(new Window(next.getAsLong(), next.getAsLong()), backup.clusterId(), encrypted);
            }
        }
        return List.of();
    }

    /** Chains that between them give each of the moments that the line still covers. */
    private List<BackupSummary> chainsOver(Window moments, String clusterId, boolean encrypted) {
        Line line = staying.line(clusterId, encrypted);
        List<BackupSummary> links = new ArrayList<>();
        OptionalLong last = line.covered().lastBy(moments.last());
        while (last.isPresent() && last.getAsLong() >= moments.first()) {
            ChainOutline preferred = favoured.chainTo(clusterId, encrypted, last.getAsLong());
            ChainOutline chain = preferred != null ? preferred : requireNonNull(line.chainTo(last.getAsLong()));
            links.addAll(chain.backups());
            last = line.covered().lastBy(chain.backups().getFirst().firstRestorable() - 1);
        }
        return links;
    }
}
