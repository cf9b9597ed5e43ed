package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stillframe.disk.BadSector;
import io.stillframe.disk.DamagedStoreException;
import io.stillframe.range.olddisk.DiskAge;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    private static final byte[] CONTENT = {1, 2, 3};

    @TempDir
    Path folder;

    @TempDir
    Path memos;

    @Test
    void twoNodesCannotShareADirectory() throws IOException {
        try (DataDirectory _ = open(folder)) {
            assertThatThrownBy(() -> open(folder)).hasMessageContaining("another node is running");
        }
    }

    @Test
    void aFileThatStillCannotBeReadAtTheNextStartIsDamage() throws IOException {
        try (DataDirectory directory = open(folder)) {
            failToReadIdentity(directory);

            assertThat(directory.notedDamage()).contains("cannot read", "identity.json");
        }
    }

    @Test
    void aReadThatFailedOnlyOnceCostsNoData() throws IOException {
        try (DataDirectory directory = open(folder)) {
            failToReadIdentity(directory);
            directory.write(NodeDisk.Item.IDENTITY, CONTENT);

            assertThat(directory.notedDamage()).isNull();
        }
    }

    @Test
    void anUnreadableFileThatWouldOutlastARebuildCausesNone() throws IOException {
        try (DataDirectory directory = open(folder)) {
            BadSector.replace(folder.resolve("peers.json"));
            directory.noteFailure(catchThrowable(() -> directory.read(NodeDisk.Item.PEERS)));

            assertThat(directory.notedDamage()).isNull();
        }
    }

    @Test
    void aFileThatCannotBeLookedAtIsNotTakenForAMissingOne() throws IOException {
        try (DataDirectory directory = open(folder)) {
            // Permissions do not stop root, but a loop of links stops anyone.
            Files.delete(folder.resolve("data"));
            Files.createSymbolicLink(folder.resolve("data"), folder.resolve("data"));

            assertThatThrownBy(() -> directory.read(NodeDisk.Item.IDENTITY))
                    .isInstanceOf(IOException.class)
                    .matches(failure -> !Damage.explains(failure));
        }
    }

    /** Neither Latin-1 nor an emoji reaches RocksDB unchanged, under any locale. */
    @ParameterizedTest
    @ValueSource(strings = {"donn%E9es", "%F0%9F%92%BE"})
    void aPathThatCannotBePassedOnIsRefused(String name) throws IOException {
        Path real = Files.createDirectory(Path.of(URI.create(folder.toUri() + name)));
        Path link = Files.createSymbolicLink(folder.resolve("link"), real);

        assertThatThrownBy(() -> open(link)).hasMessageContaining("its path is not ASCII");
        assertThat(real).isEmptyDirectory();
    }

    private void failToReadIdentity(DataDirectory directory) throws IOException {
        BadSector.replace(folder.resolve("data/identity.json"));
        directory.noteFailure(catchThrowable(() -> directory.read(NodeDisk.Item.IDENTITY)));
    }

    @Test
    void aCopyIsNoticedAndARenameIsNot() throws IOException {
        try (DataDirectory original = open(folder.resolve("a"));
                DataDirectory copy = open(folder.resolve("b"))) {
            claimAt(original, 5);
            Files.copy(
                    folder.resolve("a/data/owner"), folder.resolve("b/data/owner"), StandardCopyOption.COPY_ATTRIBUTES);
            assertThat(copy.age(5)).isEqualTo(DiskAge.COPIED);
            claimAt(copy, 5);
            assertThat(copy.age(5)).isEqualTo(DiskAge.CURRENT);
        }
        try (DataDirectory renamed = open(Files.move(folder.resolve("a"), folder.resolve("c")))) {
            assertThat(renamed.age(5)).isEqualTo(DiskAge.CURRENT);
        }
    }

    @Test
    void aLogThatWentBackStaysOldUntilItIsSetAside() throws IOException {
        try (DataDirectory directory = open(folder)) {
            claimAt(directory, 5);

            assertThat(directory.age(4)).isEqualTo(DiskAge.OLD);
            directory.noteLogPosition(4);
            assertThat(directory.age(4)).isEqualTo(DiskAge.OLD);

            Path aside = directory.setAside();
            Files.move(aside, folder.resolve("data"), StandardCopyOption.REPLACE_EXISTING);
            assertThat(directory.age(4)).as("once it is put back").isEqualTo(DiskAge.UNKNOWN);
        }
    }

    @Test
    void afterARebootNothingIsKnownUntilTheFilesAreClaimed(@TempDir Path afterReboot) throws IOException {
        try (DataDirectory directory = open(folder)) {
            claimAt(directory, 5);
        }
        try (DataDirectory directory = DataDirectory.open(folder, afterReboot, 0)) {
            assertThat(directory.age(5)).isEqualTo(DiskAge.UNKNOWN);
            directory.noteLogPosition(6);
            assertThat(directory.age(6)).isEqualTo(DiskAge.UNKNOWN);
            claimAt(directory, 6);
            assertThat(directory.age(6)).isEqualTo(DiskAge.CURRENT);
        }
    }

    @Test
    void aMemoThatCannotBeOpenedCountsAsNone() throws IOException {
        try (DataDirectory directory = open(folder)) {
            claimAt(directory, 5);
            // Permissions do not stop root, but a folder in the memo's place stops anyone.
            try (Stream<Path> files = Files.list(memos)) {
                Path memo = files.findFirst().orElseThrow();
                Files.delete(memo);
                Files.createDirectories(memo.resolve("in the way"));
            }

            assertThat(directory.age(5)).isEqualTo(DiskAge.UNKNOWN);
            claimAt(directory, 5);
            assertThat(directory.age(5)).isEqualTo(DiskAge.CURRENT);
        }
    }

    @Test
    void aMachineWithNowhereToKeepTheMemoStillRuns() throws IOException {
        try (DataDirectory directory = DataDirectory.open(folder, memos.resolve("missing"), 0)) {
            claimAt(directory, 5);

            assertThat(directory.age(5)).isEqualTo(DiskAge.UNKNOWN);
        }
    }

    @Test
    void settingDataAsideKeepsItAndThePeers() throws IOException {
        try (DataDirectory directory = open(folder)) {
            directory.write(NodeDisk.Item.IDENTITY, CONTENT);
            directory.write(NodeDisk.Item.PEERS, CONTENT);
            claimAt(directory, 5);
            directory.noteFailure(new DamagedStoreException("a bad block", null));

            Path aside = directory.setAside();

            assertThat(directory.setAside()).isNotEqualTo(aside);
            assertThat(aside.resolve("identity.json")).hasBinaryContent(CONTENT);
            assertThat(directory.read(NodeDisk.Item.IDENTITY)).isNull();
            assertThat(memos).isEmptyDirectory();
            assertThat(directory.notedDamage()).isNull();
            assertThat(directory.read(NodeDisk.Item.PEERS)).isEqualTo(CONTENT);
        }
    }

    private DataDirectory open(Path path) throws IOException {
        return DataDirectory.open(path, memos, 0);
    }

    private static void claimAt(DataDirectory directory, long logPosition) throws IOException {
        directory.claim();
        directory.noteLogPosition(logPosition);
    }
}
