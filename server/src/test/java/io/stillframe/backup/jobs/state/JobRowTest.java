package io.stillframe.backup.jobs.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.stillframe.archive.format.Kind;
import io.stillframe.archive.format.Window;
import io.stillframe.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The fixture has a row for each state of a plan, written by the classes of release 0.6.0. Never replace it. */
class JobRowTest {
    private static final Path FIXTURE = Path.of("src/test/resources/jobs-0.6.0.jsonl");

    private final Map<String, ObjectNode> rows = new HashMap<>();

    @BeforeEach
    void readFixture() throws IOException {
        for (String line : Files.readAllLines(FIXTURE)) {
            ObjectNode row = Json.fromBytes(line.getBytes(UTF_8), ObjectNode.class);
            rows.put(row.get("name").textValue(), row);
        }
    }

    @Test
    void thePreviousReleaseFindsEveryRowAsItWouldHaveWrittenIt() {
        assertThat(rows).hasSize(12).allSatisfy((name, row) -> {
            ObjectNode written = Json.fromBytes(Json.toBytes(job(name)), ObjectNode.class);
            written.withObject("/order").remove("accepts_incomplete");
            assertThat(written).isEqualTo(row);
        });
    }

    @Test
    void storedExportsKeepTheirTimes() {
        assertThat(job("preparing").plan()).isEqualTo(Plan.Pending.NEW);
        assertThat(job("fingerprint").plan()).isEqualTo(new FingerprintPlan(200));
        assertThat(job("full").plan()).isEqualTo(new BackupPlan(Kind.FULL, 200, 200, "c", false));
        assertThat(job("young-history").plan()).isEqualTo(new BackupPlan(Kind.FULL_WITH_HISTORY, 0, 200, "c", false));
        assertThat(job("full-over-a-gap").plan())
                .isEqualTo(new BackupPlan(Kind.FULL_WITH_HISTORY, 100, 200, "c", true));
        assertThat(job("incremental").plan()).isEqualTo(new BackupPlan(Kind.INCREMENTAL, 100, 200, "c", false));
    }

    @Test
    void storedRestoresKeepTheTimesThatTheyHide() {
        assertThat(job("recovery").restoreWindow()).isEqualTo(new Window(0, Long.MAX_VALUE));
        assertThat(job("all-keys").restoreWindow()).isEqualTo(new Window(101, 299));
        assertThat(job("unfenced").restoreWindow()).isNull();
        assertThat(job("replacing").restoreWindow()).isEqualTo(new Window(121, Long.MAX_VALUE));
        assertThat(job("standby").restoreWindow()).isEqualTo(new Window(121, Long.MAX_VALUE));
        assertThat(rows.keySet())
                .filteredOn(name -> job(name).holdsUpBackups())
                .containsExactlyInAnyOrder("recovery", "all-keys");
    }

    @Test
    void aStandbyKeepsAPromotionFromBeforeItsPlan() {
        assertThat(job("promoted-early").following().promotion()).isEqualTo(Following.Promotion.AT_ONCE);
    }

    @Test
    void aRestoreWithOnlyTheFieldsOfVersion03IsRead() {
        rows.get("replacing")
                .withObject("/plan")
                .remove(List.of("source", "baseline", "following", "collection_id", "may_lack_keys"));

        assertThat(job("replacing").restore().source())
                .isEqualTo(new RestorePlan.Source(List.of("full"), null, null, false));
        assertThat(job("replacing").restoreWindow()).isEqualTo(new Window(121, Long.MAX_VALUE));
    }

    private Job job(String name) {
        return Json.fromBytes(Json.toBytes(rows.get(name)), Job.class);
    }
}
