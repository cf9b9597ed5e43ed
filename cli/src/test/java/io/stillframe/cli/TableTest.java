package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TableTest {
    @Test
    void columnsLineUpBesideTheIdOfARound() {
        String table = new Table("BACKUP", "KIND")
                .row("20270108-142120-769426a6-3", "full")
                .row("20270108-142121-e53368e90515fa62-round0-1799418080814966041-1799418081032037633", "incremental")
                .toString();

        assertThat(table.lines().map(line -> line.lastIndexOf(' ')).distinct()).hasSize(1);
    }
}
