package io.stillframe.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    private static final byte[] CONTENT = {1, 2, 3};

    @TempDir
    Path folder;

    @Test
    void twoNodesCannotShareADirectory() throws IOException {
        try (DataDirectory _ = DataDirectory.open(folder, 0)) {
            assertThatThrownBy(() -> DataDirectory.open(folder, 0)).hasMessageContaining("another node is running");
        }
    }

    @Test
    void aCopyIsNoticedAndARenameIsNot() throws IOException {
        try (DataDirectory original = DataDirectory.open(folder.resolve("a"), 0);
                DataDirectory copy = DataDirectory.open(folder.resolve("b"), 0)) {
            original.claim();
            Files.copy(
                    folder.resolve("a/data/owner"), folder.resolve("b/data/owner"), StandardCopyOption.COPY_ATTRIBUTES);
            assertThat(copy.isCopy()).isTrue();
            copy.claim();
            assertThat(copy.isCopy()).isFalse();
        }
        try (DataDirectory renamed = DataDirectory.open(Files.move(folder.resolve("a"), folder.resolve("c")), 0)) {
            assertThat(renamed.isCopy()).isFalse();
        }
    }

    @Test
    void settingDataAsideKeepsItAndThePeers() throws IOException {
        try (DataDirectory directory = DataDirectory.open(folder, 0)) {
            directory.write(NodeDisk.Item.IDENTITY, CONTENT);
            directory.write(NodeDisk.Item.PEERS, CONTENT);
            directory.noteDamage("a bad block");

            Path aside = directory.setAside();

            assertThat(directory.setAside()).isNotEqualTo(aside);
            assertThat(aside.resolve("identity.json")).hasBinaryContent(CONTENT);
            assertThat(directory.read(NodeDisk.Item.IDENTITY)).isNull();
            assertThat(directory.notedDamage()).isNull();
            assertThat(directory.read(NodeDisk.Item.PEERS)).isEqualTo(CONTENT);
        }
    }
}
