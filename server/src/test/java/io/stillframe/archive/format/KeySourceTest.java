package io.stillframe.archive.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeySourceTest {
    private static final String SECRET = "a".repeat(64);
    private static final String ID = EncryptionKey.parse(SECRET, "test").id();
    private static final String PLACE = KeySource.placeOfCommand(ID);

    @Test
    void aCommandIsToldWhichKeyIsWantedAndIsAskedForItOnce(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve(ID), SECRET + "\r\n");
        KeySource keys = new KeySource(new KeyCommand("cat " + folder + "/$STILLFRAME_KEY_ID"));

        assertThat(keys.read(PLACE).id()).isEqualTo(ID);
        Files.delete(file);
        assertThat(keys.read(PLACE).id()).isEqualTo(ID);
    }

    @ParameterizedTest
    @CsvSource({
        "echo SECRET; exit 3, status 3",
        "echo SECRET SECRET, 64 hexadecimal digits",
        "cat, 64 hexadecimal digits",
        "echo SECRET | tr a b, is needed",
        "yes SECRET, gave no key"
    })
    void aBadCommandIsRefusedWithoutShowingItsSecret(String command, String reason) {
        KeySource keys = new KeySource(new KeyCommand(command.replace("SECRET", SECRET)));

        assertThatThrownBy(() -> keys.read(PLACE))
                .hasMessageContaining(reason)
                .hasMessageNotContainingAny(SECRET, "b".repeat(64));
    }

    @Test
    void aCommandThatHangsIsEnded() {
        assertThatThrownBy(() -> new KeyCommand("sleep 600", Duration.ofMillis(100)).run(null))
                .hasMessageContaining("did not end");
    }

    @Test
    void aPlaceIsNeverRun(@TempDir Path folder) {
        KeySource keys = new KeySource(new KeyCommand("eval $STILLFRAME_KEY_ID"));

        assertThatThrownBy(() -> keys.read("key-command:touch " + folder.resolve("ran")))
                .hasMessageContaining("cannot read the key file");
        assertThat(folder).isEmptyDirectory();
        assertThatThrownBy(() -> KeySource.FILES.read(PLACE)).hasMessageContaining("Start every node with");
    }
}
