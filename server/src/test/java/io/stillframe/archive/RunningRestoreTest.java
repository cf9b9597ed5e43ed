package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.archive.destination.DirectoryDestination;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.RestoreNote;
import io.stillframe.archive.format.RunningRestore;
import io.stillframe.archive.format.Window;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A collection whose cluster restored the prefix "secret/" from time 11 to 29. */
class RunningRestoreTest {
    /** Written once, by {@link #backUp}, in the second version of the format. Never regenerate it. */
    private static final Path FIXTURE = Path.of("src/test/resources/backup-format-2");

    private static final Key PREFIX = Key.of("secret/");
    private static final Version BEFORE = version("a", 5);
    private static final Version EARLY_ROW = version("secret/1", 15);
    private static final Version LATE_ROW = version("secret/2", 25);
    private static final Version AFTER = version("z", 22);

    private final MemoryDestination destination = new MemoryDestination();

    @Test
    void aSavedCollectionGivesNoneOfTheRestoreOrAllOfIt() {
        assertNoneOrAll(new Archive(new DirectoryDestination(FIXTURE), History.KEY));
    }

    @Test
    void soDoesOneWithoutEncryption() {
        assertNoneOrAll(backUp(new Archive(destination, null)));
    }

    @Test
    void theManifestOfAnEncryptedBackupHidesThePrefix() {
        assertNoneOrAll(backUp(History.withoutLog(destination, History.KEY)));

        assertThat(new String(destination.files().get(Layout.manifestOf("full")), UTF_8))
                .contains("\"format\":2")
                .doesNotContain("secret", Base64.getEncoder().encodeToString(PREFIX.bytes()));
    }

    @Test
    void anIncrementalMayReachBackOnlyForTheRestoredKeys() {
        Archive archive = backUp(new Archive(destination, null));
        History.backUpExactly(archive, spec("wrong", Kind.INCREMENTAL, 20, 50, Span.ofPrefix(PREFIX)), List.of(BEFORE));

        assertThat(archive.verify("wrong", Runnable::run).problems())
                .singleElement()
                .asString()
                .contains("does not belong");
    }

    @Test
    void anImportsSpanCountsLikeAPrefixAndIsHiddenToo() {
        Span span = new Span(EARLY_ROW.key(), LATE_ROW.key().next());
        Archive archive = backUp(new Archive(destination, History.KEY), span);

        assertNoneOrAll(new Archive(destination, History.KEY));
        RestoreNote note = archive.manifest("full").restoresRunning().getFirst();
        assertThat(note.span().toString()).doesNotContain("secret");
        assertThat(note.prefix()).as("which version 0.6.0 would go by").isNull();
    }

    private static void assertNoneOrAll(Archive archive) {
        assertThat(archive.verify(null, Runnable::run).problems()).isEmpty();
        assertThat(History.restore(archive, 20L)).containsExactly(BEFORE);
        assertThat(History.restore(archive, 29L)).containsExactly(BEFORE, AFTER);
        assertThat(History.drain(archive.liveKeys(archive.chain(29L), Span.ofPrefix(EARLY_ROW.key()))))
                .isEmpty();
        assertThat(History.restore(archive, 30L)).containsExactly(BEFORE, EARLY_ROW, LATE_ROW, AFTER);
    }

    private static Archive backUp(Archive archive) {
        return backUp(archive, Span.ofPrefix(PREFIX));
    }

    private static Archive backUp(Archive archive, Span span) {
        History.backUpExactly(archive, spec("full", Kind.FULL, 0, 20, span), List.of(BEFORE));
        History.backUpExactly(
                archive, spec("next", Kind.INCREMENTAL, 20, 40, span), List.of(EARLY_ROW, LATE_ROW, AFTER));
        return archive;
    }

    private static BackupSpec spec(String id, Kind kind, long from, long asOf, Span span) {
        RunningRestore restore = new RunningRestore(new Window(11, Math.min(asOf, 29)), span, false);
        return new BackupSpec(id, History.CLUSTER, kind, from, asOf, List.of(restore));
    }

    private static Version version(String key, long timestamp) {
        return new Version(Key.of(key), timestamp, key.getBytes(UTF_8));
    }
}
