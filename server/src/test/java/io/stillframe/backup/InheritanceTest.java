package io.stillframe.backup;

import static io.stillframe.backup.FailoverFixture.usersWithRights;
import static io.stillframe.backup.TestCluster.URI;
import static io.stillframe.backup.api.JobCalls.NEWEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stillframe.access.User;
import io.stillframe.backup.api.JobCalls;
import io.stillframe.backup.api.RecoveryCalls;
import io.stillframe.backup.api.ScheduleCalls;
import io.stillframe.backup.api.ScheduleCalls.ScheduleInfo;
import io.stillframe.backup.switchover.Switchover.Step;
import io.stillframe.meta.Admin;
import io.stillframe.meta.UserCalls;
import io.stillframe.protocol.Call;
import io.stillframe.protocol.Json;
import io.stillframe.protocol.Key;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cluster that takes another's place has its settings, schedules and users. */
@Execution(ExecutionMode.CONCURRENT)
class InheritanceTest extends PairFixture {
    private static final String RETENTION = "history.retention";

    @BeforeEach
    void load() {
        a.load(10, 20);
        a.set(RETENTION, "9h");
    }

    @Test
    void noLaterJobChangesWhatAPromotedStandbyHasInherited() {
        a.completed(a.startFull());
        promote(b, follow(b, a).job());
        b.completed(b.call(new JobCalls.CreateBackup(b.newRequestId(), "/other", null, false, NEWEST, false)));

        b.completed(b.call(new JobCalls.DryRunReplace(
                new JobCalls.StartRestore(b.newRequestId(), "/other", null, NEWEST, Key.of("key/")))));

        assertThat(setting(b, RETENTION)).isEqualTo("9h");
    }

    @Test
    void aFormerSourceThatIsPromotedBeforeItsFirstRoundKeepsWhatItHas() {
        a.completed(a.startFull());
        follow(b, a);
        switchOver(a, b);
        FailoverFixture.takeOver(b);
        long job = switchOver(b, a);

        promote(b, job);

        assertThat(setting(b, RETENTION)).isEqualTo("9h");
    }

    @Test
    void theWayBackBringsTheSuccessorsSettingsButForThoseSetOnTheStandby() {
        schedule(a, URI, CONTINUOUS);
        follow(b, a);
        switchOver(a, b);
        b.set(RETENTION, "20h");
        b.set("export.rate", "20MiB");
        a.set("export.rate", "30MiB");
        a.nodes.forEach(node -> node.process().kill());
        a.nodes.forEach(TestNode::start);
        pass(10);

        switchOver(b, a);

        assertThat(setting(a, RETENTION)).isEqualTo("20h");
        assertThat(setting(a, "export.rate")).isEqualTo("30MiB");
    }

    @Test
    void aSourceThatWasNeverClosedKeepsNothingAsAStandbyEither() {
        a.completed(a.startFull());
        promote(b, follow(b, a).job());
        b.set(RETENTION, "20h");
        FailoverFixture.takeOver(b);
        a.load(10, -1);

        promote(a, follow(a, b).job());

        assertThat(setting(a, RETENTION)).isEqualTo("20h");
    }

    @Test
    void aStandbyThatIsClosedByACancelKeepsWhatWasSetOnIt() {
        schedule(a, URI, CONTINUOUS);
        b.set(RETENTION, "20h");
        b.call(user("ann", false));
        long job = follow(b, a).job();
        cutOffAt(Step.OPENING, () -> {});
        b.ended(b.call(new JobCalls.CancelJob(job)));
        a.call(new RecoveryCalls.Reopen());

        promote(b, follow(b, a).job());

        assertThat(setting(b, RETENTION)).isEqualTo("20h");
        assertThat(usersWithRights(b)).containsExactly("ann");
    }

    @Test
    void aScheduleThatTheSuccessorHasDroppedStaysAway() {
        schedule(a, URI, CONTINUOUS);
        schedule(a, "/abandoned", CONTINUOUS);
        follow(b, a);
        long job = switchOver(a, b);
        b.call(new ScheduleCalls.DropSchedule(schedules(b).getLast().schedule()));
        pass(15);

        promote(a, job);

        assertThat(schedules(a))
                .singleElement()
                .matches(schedule -> schedule.uri().endsWith(URI) && schedule.paused());
    }

    @Test
    void theWayBackGoesOnUnderTheSuccessorsNameOfTheCollection() {
        schedule(a, URI, CONTINUOUS);
        follow(b, a);
        switchOver(a, b);
        b.call(new ScheduleCalls.DropSchedule(1));
        ScheduleInfo renamed = schedule(b, "/mounted" + URI, CONTINUOUS);

        switchOver(b, a);

        assertThat(schedules(a))
                .singleElement()
                .matches(schedule -> schedule.uri().equals(renamed.uri()) && !schedule.paused());
    }

    @Test
    void aStandbyRefusesToChangeAScheduleThatWillBeReplaced() {
        schedule(a, URI, CONTINUOUS);
        a.call(new ScheduleCalls.PauseSchedule(
                schedule(a, "/second", CONTINUOUS).schedule()));
        follow(b, a);
        switchOver(a, b);

        assertThatThrownBy(() -> a.call(new ScheduleCalls.ResumeSchedule(2, false)))
                .hasMessageContaining("is a standby");
        assertThatThrownBy(() -> a.call(weekly())).hasMessageContaining("Change it on the source");
        assertThatThrownBy(() -> a.call(new ScheduleCalls.DropSchedule(1))).hasMessageContaining("is a standby");
    }

    @ParameterizedTest
    @EnumSource(names = {"RELAYING_THE_REST", "OPENING"})
    void aSourceThatIsBeingSwitchedOverRefusesEveryChangeToWhatTheStandbyInherits(Step step) {
        schedule(a, URI, CONTINUOUS);
        a.call(user("ann", false));
        follow(b, a);
        cutOffAt(step, () -> {});

        List<Call<?>> changes = List.of(
                new UserCalls.RevokeUser("ann"),
                user("ann", true),
                new Admin.SetSetting(RETENTION, "1h"),
                weekly(),
                new ScheduleCalls.PauseSchedule(1),
                new ScheduleCalls.DropSchedule(1),
                new ScheduleCalls.AddSchedule(9, "/other", false, CONTINUOUS));
        changes.forEach(change -> assertThatThrownBy(() -> a.call(change)).hasMessageContaining("being switched over"));

        pass(6);
        a.call(new RecoveryCalls.Reopen());
        changes.reversed().subList(0, 2).forEach(a::call);
        a.call(new UserCalls.RevokeUser("ann"));
    }

    @Test
    void aSourceThatNeverSawItsStandbyOpenReopensWithoutItsUsers() {
        schedule(a, URI, CONTINUOUS);
        a.call(user("ann", false));
        follow(b, a);
        cutOffAt(Step.SAVING, () -> {});
        b.call(new UserCalls.RevokeUser("ann"));
        b.nodes.forEach(TestNode::cutPower);

        a.call(new RecoveryCalls.Reopen());

        assertThat(usersWithRights(a)).isEmpty();
    }

    @Test
    void aRecoveredClusterKnowsWhichNamesAreRevoked() {
        a.call(user("ann", false));
        a.call(user("bob", true));
        a.call(new UserCalls.RevokeUser("ann"));
        a.completed(a.startFull());

        TestCluster next = a.replace(new Admin.InitForRestore());
        next.completed(next.call(new JobCalls.RestoreCluster(1, URI, null, NEWEST, null, false)));

        assertThat(usersWithRights(next)).isEmpty();
        assertThatThrownBy(() -> next.call(user("ann", false))).hasMessageContaining("is revoked");
        next.call(user("bob", true));
    }

    @Test
    void anAdminWhomTheSuccessorHasShutOutCannotSteerTheFormerSource() {
        schedule(a, URI, CONTINUOUS);
        List.of("ann", "bob", "cat").forEach(name -> a.call(user(name, true)));
        follow(b, a);
        switchOver(a, b);

        b.call(new UserCalls.RevokeUser("ann"));
        b.call(user("bob", false));
        pass(15);

        assertThat(usersWithRights(a)).containsExactly("cat");
        switchOver(b, a);
        assertThat(a.call(new UserCalls.ListUsers()))
                .isEqualTo(new UserCalls.Users(
                        new TreeMap<>(Map.of("ann", User.REVOKED, "bob", rights(false), "cat", rights(true)))));
    }

    private static User rights(boolean admin) {
        return new User(List.of(), List.of(Key.of("key/")), admin, false);
    }

    private static UserCalls.SetUser user(String name, boolean admin) {
        return new UserCalls.SetUser(name, List.of(), List.of(Key.of("key/")), admin);
    }

    private static ScheduleCalls.AlterSchedule weekly() {
        return new ScheduleCalls.AlterSchedule(1, Json.MAPPER.createObjectNode().put("full", "@weekly"));
    }

    private static String setting(TestCluster of, String name) {
        return of.call(new Admin.ListSettings()).settings().stream()
                .filter(setting -> setting.name().equals(name))
                .findFirst()
                .orElseThrow()
                .value();
    }
}
