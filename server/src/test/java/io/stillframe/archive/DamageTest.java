package io.stillframe.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.archive.destination.ArchiveException;
import io.stillframe.archive.destination.Layout;
import io.stillframe.archive.destination.MemoryDestination;
import io.stillframe.archive.format.BackupSpec;
import io.stillframe.archive.format.DataFileWriter;
import io.stillframe.archive.format.Digests;
import io.stillframe.archive.format.EncryptionKey;
import io.stillframe.archive.format.Manifest;
import io.stillframe.archive.format.Piece;
import io.stillframe.archive.format.Positions;
import io.stillframe.mvcc.Cursor;
import io.stillframe.protocol.Key;
import io.stillframe.protocol.Span;
import io.stillframe.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever happens to a stored file, verification names it and no restore succeeds that needs it. */
class DamageTest {
    private final MemoryDestination destination = new MemoryDestination();
    private final NavigableMap<String, byte[]> files = destination.files();
    private final History history = History.random(7, 30, 8);
    private @Nullable EncryptionKey key;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyChangedByteIsReportedByName(boolean encrypted) {
        backUp(encrypted);
        for (String name : List.copyOf(files.keySet())) {
            byte[] original = files.get(name);
            for (int at = 0; at < original.length; at++) {
                byte[] changed = original.clone();
                changed[at] ^= (byte) (1 << (at % 8));
                assertReported(name, changed);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyTruncatedGrownSwappedOrMissingFileIsReportedByName(boolean encrypted) {
        backUp(encrypted);
        for (String name : List.copyOf(files.keySet())) {
            byte[] original = files.get(name);
            for (int length = 0; length <= original.length + 1; length++) {
                if (length != original.length) {
                    assertReported(name, Arrays.copyOf(original, length));
                }
            }
            List.copyOf(files.values()).stream()
                    .filter(other -> !Arrays.equals(other, original))
                    .forEach(other -> assertReported(name, other));
            if (!name.startsWith(Layout.LOG)) {
                assertReported(name, null);
            }
        }
    }

    @Test
    void aReaderThatFailedDoesNotGoOnWithoutTheDamagedBackup() {
        backUp(false);
        files.replaceAll((name, content) -> name.matches("data/inc.*data") ? withFirstByteFlipped(content) : content);
        Archive archive = new Archive(destination, null);
        Iterator<Version> keys = archive.liveKeys(archive.chain(null), Span.ALL);

        assertThatThrownBy(() -> History.drain(keys)).hasMessageContaining("checksum");
        assertThatThrownBy(() -> History.drain(keys)).hasMessageContaining("checksum");
    }

    @Test
    void versionsThatDoNotBelongInTheirBackupAreReported() {
        Key name = Key.of("k");
        byte[] value = {1};
        Map<BackupSpec, List<Version>> cases = Map.of(
                History.full(10), List.of(new Version(name, 11, value)),
                History.full(11), List.of(new Version(name, 5, null)),
                History.full(12), List.of(new Version(name, 5, value), new Version(name, 6, value)),
                History.withHistory(8, 13), List.of(new Version(name, 5, value), new Version(name, 8, value)),
                History.incremental(10, 14), List.of(new Version(name, 10, value)));
        Archive archive = new Archive(destination, null);

        cases.forEach((spec, versions) -> History.backUpExactly(archive, spec, versions));

        assertThat(archive.verify(null, Runnable::run).problems())
                .hasSize(cases.size())
                .allMatch(problem -> problem.contains("does not belong"));
    }

    @Test
    void versionsOutsideTheirPieceAreReported() {
        Archive archive = new Archive(destination, null);
        DataFileWriter file = archive.newFile("full-9", new Random(1));
        file.add(new Version(Key.of("z"), 1, new byte[1]));
        file.endPiece(Positions.EDGE, Positions.EDGE);
        Cursor cut = Cursor.at(Key.of("m"));
        List<Piece> pieces = List.of(
                new Piece(Positions.EDGE, cut, file.upload().getFirst().section()),
                new Piece(cut, Positions.EDGE, null));

        archive.publish(History.full(9), pieces, new Random(2));

        assertThat(archive.verify(null, Runnable::run).problems())
                .singleElement()
                .asString()
                .contains("outside its bounds");
    }

    @Test
    void aManifestOfALaterFormatAsksForAnUpgrade() {
        backUp(false);
        rewriteManifest(json -> json.replace("\"format\":3", "\"format\":" + (Manifest.FORMAT_BORROWED + 1)));

        assertThatThrownBy(() -> new Archive(destination, null).list()).hasMessageContaining("newer Stillframe");
        assertThat(new Archive(destination, null).verify(null, Runnable::run).problems())
                .anyMatch(problem -> problem.contains("newer Stillframe"));
    }

    @Test
    void anEncryptedManifestCannotBeEditedWithoutTheKey() {
        backUp(true);
        rewriteManifest(json -> json.replace("\"as_of\":\"15\"", "\"as_of\":\"16\""));

        assertThatThrownBy(() -> History.restore(new Archive(destination, key), null))
                .hasMessageContaining("without the key");
    }

    private void rewriteManifest(UnaryOperator<String> edit) {
        String name = Layout.manifestOf("full-15");
        List<String> lines =
                new ArrayList<>(new String(files.get(name), UTF_8).lines().toList());
        lines.set(0, edit.apply(lines.get(0)));
        lines.set(1, Digests.sha256Hex(lines.get(0).getBytes(UTF_8)));
        files.put(name, (String.join("\n", lines) + "\n").getBytes(UTF_8));
    }

    private static byte[] withFirstByteFlipped(byte[] content) {
        content[0] ^= 1;
        return content;
    }

    private void backUp(boolean encrypted) {
        key = encrypted ? History.KEY : null;
        history.backUp(new Archive(destination, key), History.full(15), History.incremental(15, 30));
        assertThat(new Archive(destination, key).verify(null, Runnable::run).problems())
                .isEmpty();
    }

    private void assertReported(String name, byte @Nullable [] content) {
        byte[] original = files.get(name);
        files.compute(name, (_, _) -> content);
        Archive archive = new Archive(destination, key);

        assertThat(archive.verify(null, Runnable::run).problems()).as(name).anyMatch(problem -> problem.contains(name));
        if (name.startsWith(Layout.LOG)) {
            assertThat(History.restore(archive, null)).isEqualTo(history.stateAt(30));
        } else {
            assertThatThrownBy(() -> History.restore(archive, null))
                    .hasMessageContaining(name)
                    .isInstanceOfSatisfying(
                            ArchiveException.class,
                            e -> assertThat(e.isRetryable()).isFalse());
        }
        files.put(name, original);
    }
}
