package io.stillframe.meta.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.backup.jobs.state.Term;
import io.stillframe.meta.MetaTable;
import io.stillframe.protocol.Json;
import io.stillframe.runtime.Loop;
import io.stillframe.sim.Simulator;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RowsTest {
    private static final Locale ARABIC = Locale.forLanguageTag("ar-SA-u-nu-arab");

    private final SortedMap<String, byte[]> stored = new TreeMap<>();
    private final Loop loop = new Simulator(1).newMachine("node").start().newLoop("control");

    @Test
    void aRowsKeyIsTheSameUnderEveryLocale() {
        Locale usual = Locale.getDefault(Locale.Category.FORMAT);
        Locale.setDefault(Locale.Category.FORMAT, ARABIC);
        try {
            assertThat(Term.rowKey(7)).isEqualTo("000000000007");
        } finally {
            Locale.setDefault(Locale.Category.FORMAT, usual);
        }
    }

    @Test
    void rowsWithKeysInOtherDigitsAreReadChangedAndDeleted() {
        stored.put(String.format(ARABIC, "jobs/%012d", 1), Json.toBytes("first"));
        stored.put(String.format(ARABIC, "jobs/%012d.%012d", 2, 3), Json.toBytes("second"));
        Rows rows = new Rows(new MemoryLease(stored), loop);
        MetaTable<String> jobs = rows.table("jobs", String.class);
        String second = Term.rowKey(2) + "." + Term.rowKey(3);
        assertThat(jobs.rows()).isEqualTo(Map.of(Term.rowKey(1), "first", second, "second"));

        rows.changes().put(jobs, Term.rowKey(1), "changed").delete(jobs, second).commit();

        assertThat(new Rows(new MemoryLease(stored), loop)
                        .table("jobs", String.class)
                        .rows())
                .isEqualTo(Map.of(Term.rowKey(1), "changed"));
    }
}
