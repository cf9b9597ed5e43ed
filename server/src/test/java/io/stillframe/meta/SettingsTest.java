package io.stillframe.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.protocol.StillframeException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SettingsTest {
    @Test
    void everyDefaultIsValid() {
        assertThat(Setting.all())
                .allSatisfy(
                        setting -> assertThat(Settings.DEFAULTS.get(setting)).isNotNull());
    }

    @Test
    void valuesCarryUnits() {
        Settings settings = Settings.DEFAULTS
                .with("export.rate", "unlimited")
                .with("range.max-size", "1.5GiB")
                .with("history.retention", "2s");

        assertThat(settings.get(Setting.EXPORT_RATE)).isEqualTo(Units.UNLIMITED);
        assertThat(settings.get(Setting.RANGE_MAX_SIZE)).isEqualTo(3L << 29);
        assertThat(settings.get(Setting.HISTORY_RETENTION)).isEqualTo(Duration.ofSeconds(2));
    }

    @Test
    void aBadValueIsRefusedWithWhatWouldDo() {
        assertRefused("history.retention", "4", "such as 500ms");
        assertRefused("history.retention", "1s", "from 2s");
        assertRefused("history.retention", "9999999999999d", "a duration");
        assertRefused("export.rate", "-1MiB", "or unlimited");
        assertRefused("export.slots", "2.5", "whole number");
        assertRefused("replication.factor", "4", "3 or 5");
        assertRefused("export.speed", "1", "export.rate");
    }

    private static void assertRefused(String name, String value, String hint) {
        assertThatThrownBy(() -> Settings.DEFAULTS.with(name, value))
                .isInstanceOf(StillframeException.class)
                .hasMessageContaining(hint);
    }
}
