package io.stillframe.examples.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.cli.Launcher;
import io.stillframe.cli.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs YCSB itself, which checks every value that it reads. */
class StillframeBindingTest {
    private static final Path WORKLOADS = Launcher.CHECKOUT.resolve("examples/workloads");

    private static ProcessCluster cluster;

    @BeforeAll
    static void load(@TempDir Path dir) throws IOException {
        cluster = ProcessCluster.start(dir, 1);
        cluster.cli().json("range", "split", "usertable/user3", "usertable/user6");
        assertThat(returns("-load")).containsExactly("[INSERT], Return=OK, 500");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"a, UPDATE", "b, UPDATE", "c, VERIFY", "d, INSERT", "e, SCAN", "f, UPDATE"})
    void everyOperationOfAWorkloadSucceeds(String workload, String operation) {
        assertThat(returns("-t", "-P", WORKLOADS.resolve(workload)))
                .allMatch(line -> line.contains("Return=OK"))
                .anyMatch(line -> line.startsWith("[" + operation + "]"));
    }

    /** YCSB's lines that count the operations by their outcome. */
    private static List<String> returns(Object... options) {
        List<Object> arguments = new ArrayList<>(List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
        arguments.addAll(List.of("-cp", System.getProperty("java.class.path"), "site.ycsb.Client"));
        arguments.addAll(List.of("-db", StillframeBinding.class.getName(), "-P", WORKLOADS.resolve("common")));
        arguments.addAll(List.of("-p", "recordcount=500", "-p", "operationcount=500", "-threads", 4));
        arguments.addAll(List.of(options));
        return cluster.cli()
                .of(Path.of(System.getProperty("java.home"), "bin", "java"))
                .run(arguments.toArray())
                .output()
                .lines()
                .filter(line -> line.contains("Return="))
                .toList();
    }
}
