package io.stillframe.archive;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.format.BackupReader;
import io.stillframe.archive.format.BackupSummary;
import io.stillframe.archive.format.DataFiles;
import io.stillframe.archive.format.Keyring;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.ReadAhead;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a cluster's versions back with their timestamps, for a span that the cluster itself has lost. */
public final class Lineage {

    private static final ReadAhead READ_AHEAD = new ReadAhead(2 << 20, true);

    private final Archive archive;
    private final Keyring keys;
    private final Chooser chooser;
    private final DataFiles files;

    Lineage(Archive archive, Keyring keys, Chooser chooser, DataFiles files) {
        this.archive = archive;
        this.keys = keys;
        this.chooser = chooser;
        this.files = files;
    }

    /**
     * A full and the incrementals up to the newest backup, with every version since the given time if the collection has
     * them, and otherwise as many as it has. Null if the cluster has no backup here.
     */
    public @Nullable Chain reachingBackTo(String clusterId, long oldest) {
        if (chooser.views().view(Scope.ALL).contents().newestAsOf(clusterId) == 0) {
            return null;
        }
        long newest = archive.state(null, clusterId, false).chain().asOf();
        Chooser.Chosen chosen = chooser.choose(Scope.ALL, view -> {
            RestorableTimes opened = new RestorableTimes(view.contents().backups()).only(keys::opens);
            Route longest = null;
            for (BackupSummary full : opened.backupsOf(clusterId).reversed().stream()
                    .filter(BackupSummary::startsChain)
                    .toList()) {
                Route onward = Objects.requireNonNullElse(
                        opened.following(clusterId, full.asOf()), new Route(List.of(), full.asOf()));
                if (onward.asOf() < newest) {
                    break;
                }
                if (longest == null
                        || full.firstRestorable() < longest.backups().getFirst().firstRestorable()) {
                    longest = new Route(
                            Stream.concat(Stream.of(full), onward.backups().stream())
                                    .toList(),
                            onward.asOf());
                }
                if (full.firstRestorable() <= oldest) {
                    break;
                }
            }
            return longest;
        });
        if (chosen == null) {
            throw new ArchiveException("the collection changed while it was being read", true, null);
        }
        return chosen.chain();
    }

    /** The incrementals that lead from the first time to the second or beyond. Null if there is a gap. */
    public @Nullable Chain between(String clusterId, long reached, long least) {
        Chooser.Chosen chosen = chooser.choose(Scope.since(reached), view -> {
            Route onward = new RestorableTimes(view.contents().backups())
                    .only(keys::opens)
                    .following(clusterId, reached);
            return onward == null || onward.asOf() < least ? null : onward;
        });
        return chosen == null ? null : chosen.chain();
    }

    /** By key, and then by rising timestamp. */
    public Iterator<Version> versions(Manifest backup, Span span) {
        return new BackupReader(files, backup, span, READ_AHEAD, files.fetcher());
    }

    /** The restores that were running at some time of the chain. */
    public List<RunningRestore> restoresIn(Chain chain) {
        return List.copyOf(chain.backups().stream()
                .flatMap(backup ->
                        backup.restoresRunning().stream().map(note -> note.open(backup.id(), keys.keyOf(backup))))
                .collect(Collectors.toMap(
                        restore -> List.of(restore.window().first(), restore.span()),
                        restore -> restore,
                        (_, later) -> later,
                        LinkedHashMap::new))
                .values());
    }
}
