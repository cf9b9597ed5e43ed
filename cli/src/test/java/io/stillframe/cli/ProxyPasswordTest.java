package io.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProxyPasswordTest {
    @Test
    void aProxyWithoutASchemeIsUsedAndItsPasswordIsNotLogged(@TempDir Path dir) throws IOException {
        String proxy = "127.0.0.1:" + ProcessCluster.freePort();
        Launcher launcher = new Launcher(
                dir,
                Map.of(
                        "AWS_ACCESS_KEY_ID", "key",
                        "AWS_SECRET_ACCESS_KEY", "secret",
                        "AWS_EC2_METADATA_DISABLED", "true",
                        "http_proxy", "svc_backup:hunter2@" + proxy,
                        "no_proxy", "other.example"));

        Launcher.Outcome list = launcher.run("backup", "list", "s3://backups/prod?endpoint=http://127.0.0.1:1");

        assertThat(list.out() + list.err()).contains(proxy).doesNotContain("hunter2");
    }
}
