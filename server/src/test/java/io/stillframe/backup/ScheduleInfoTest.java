package io.stillframe.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.protocol.Json;
import org.junit.jupiter.api.Test;

class ScheduleInfoTest {
    @Test
    void theKeyOfACommandIsKnownBeforeTheCollectionIsRead() {
        assertThat(withKeyIn("key-command:0123456789abcdef").keyId()).isEqualTo("0123456789abcdef");
        assertThat(withKeyIn("/etc/backup.key").keyId()).isNull();
    }

    private static ScheduleInfo withKeyIn(String place) {
        String json = """
                {"schedule": 1, "uri": "/backups", "full": "@daily", "options": {"full": "@daily", "key_file": "%s"}}""".formatted(place);
        return Json.fromBytes(json.getBytes(UTF_8), ScheduleInfo.class);
    }
}
