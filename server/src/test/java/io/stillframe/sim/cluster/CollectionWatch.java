package io.stillframe.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.Archive;
import io.stillframe.archive.Contents;
import io.stillframe.archive.Period;
import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.destination.MemoryDestination.Operation;
import io.stillframe.archive.format.Identities;
import io.stillframe.archive.format.Identity;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.RoundId;
import io.stillframe.archive.format.Window;
import io.stillframe.mvcc.Selection;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import io.stillframe.sim.Simulator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks at a collection at every change of its manifests. Whatever is listed can be restored at that very instant, and
 * gives the ledger's state. No plain file is written once it has a key.
 */
final class CollectionWatch {
    /** The footer's flag, counted from the end of a file. */
    private static final int ENCRYPTED_FLAG_FROM_END = 6;

    private record Restored(String id, long moment, List<Version> state) {}

    private final World world;
    private final Simulator simulator;
    private final MemoryDestination files;
    private final Archive listing;
    private final List<Restored> restored = new ArrayList<>();
    private final Set<String> checked = new HashSet<>();
    private final Set<String> filesSeen = new HashSet<>();
    private long newestRound;

    CollectionWatch(World world) {
        this.world = world;
        simulator = world.simulator();
        files = world.scheduleDestination().withoutFaults();
        listing = new Archive(files, null);
    }

    /** Call it before and after each call to the destination. */
    void onCall(Operation operation, String name) {
        try {
            if (operation == Operation.PUT && files.files().containsKey(name) && filesSeen.add(name)) {
                requireEncryptedIfKeyed(name);
            } else if (operation != Operation.READ && name.endsWith(Layout.MANIFEST_SUFFIX)) {
                look();
            }
        } catch (AssertionError | ArchiveException fault) {
            simulator.fail("The collection is wrong at " + operation + " " + name + ": " + fault.getMessage(), fault);
        }
    }

    long newestRound() {
        return newestRound;
    }

    /** The archive that opens all that is encrypted, if anything is. */
    Archive withPresentKey() {
        String keyId = presentKeyId();
        return new Archive(files, keyId == null ? null : KeyFiles.withId(keyId));
    }

    /** Each window is that of one replacement's versions. No moment that was restored may hold only some of them. */
    void judge(List<Window> replacements) {
        for (Restored chain : restored) {
            String what = "The chain through " + chain.id();
            world.ledger().requireExactly(what, chain.state(), Span.ALL, Selection.stateAt(chain.moment()));
            assertThat(replacements)
                    .as("the replacements beside %s at %d", what, chain.moment())
                    .noneMatch(window -> window.first() <= chain.moment() && chain.moment() < window.last());
        }
        assertThat(withPresentKey().verify(null, Runnable::run).problems()).isEmpty();
    }

    private void look() {
        Contents contents = listing.latestContents();
        List<Period> periods = contents.restorable();
        for (Manifest backup : contents.backups()) {
            assertThat(periods)
                    .as("the periods, of which one must hold the end of %s", backup.id())
                    .anyMatch(period -> period.from() <= backup.asOf() && backup.asOf() <= period.to());
            if (checked.add(backup.id())) {
                restore(contents, backup, backup.asOf());
                long earlier = simulator.random().nextLong(backup.firstRestorable(), backup.asOf() + 1);
                if (periods.stream().anyMatch(period -> period.from() <= earlier && earlier <= period.to())) {
                    restore(contents, backup, earlier);
                }
                if (RoundId.isRound(backup.id())) {
                    simulator.count("rounds checked");
                    newestRound = Math.max(newestRound, backup.asOf());
                }
            }
        }
    }

    /** As an operator would: with the key, unless the moment is from before the first encrypted full. */
    private void restore(Contents contents, Manifest backup, long moment) {
        boolean encrypted = contents.backups().stream()
                .anyMatch(full -> full.startsChain() && full.keyId() != null && full.firstRestorable() <= moment);
        Archive archive = encrypted ? withPresentKey() : new Archive(files, null);
        List<Version> state = new ArrayList<>();
        archive.liveKeys(archive.chain(moment), Span.ALL).forEachRemaining(state::add);
        restored.add(new Restored(backup.id(), moment, state));
    }

    private void requireEncryptedIfKeyed(String name) {
        byte[] content = files.files().get(name);
        if (name.matches(".*\\.(data|catalog|pieces)") && presentKeyId() != null) {
            assertThat(content[content.length - ENCRYPTED_FLAG_FROM_END])
                    .as("whether it is encrypted")
                    .isOne();
        }
    }

    private @Nullable String presentKeyId() {
        Identity identity = new Identities(files).newest().identity();
        return identity == null ? null : identity.keyId();
    }
}
