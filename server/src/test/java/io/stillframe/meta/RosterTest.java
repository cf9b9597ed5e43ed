package io.stillframe.meta;

import static org.assertj.core.api.Assertions.assertThat;

import io.stillframe.environment.Release;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RosterTest {
    private final Member first = member(1, "a:7400");
    private final Member second = member(2, "b:7400");
    private final Roster roster =
            new Roster(new Founding("cluster", List.of(first, second), false, Release.V0_7_1).firstView(), _ -> {});

    @Test
    void aNewDiskAtAMembersAddressHasReplacedItEvenOnceItHasIntroducedItself() {
        Member newcomer = member(3, first.address());
        assertThat(roster.isReplacedBy(first, newcomer.token())).isTrue();

        roster.hint(newcomer);

        assertThat(roster.isReplacedBy(first, newcomer.token())).isTrue();
    }

    @Test
    void neitherTheMemberItselfNorOneThatSwappedAddressesWithItHasReplacedIt() {
        assertThat(roster.isReplacedBy(first, first.token())).isFalse();
        assertThat(roster.isReplacedBy(first, second.token())).isFalse();
    }

    @Test
    void aKnownDiskCannotIntroduceItselfUnderAnotherId() {
        roster.hint(new Member(6, second.token(), second.address(), "", NodeStatus.State.ACTIVE, 0));

        assertThat(roster.addressOf(6)).isNull();
    }

    @Test
    void anUpgradeIsSavedAndOutlastsNewsFromAnOlderLeader() {
        List<ClusterView> saved = new ArrayList<>();
        Roster saving = new Roster(view(0), saved::add);
        assertThat(saving.hasReached(Release.CURRENT)).isFalse();

        saving.update(view(Release.CURRENT));
        saving.update(view(0));

        assertThat(saving.hasReached(Release.CURRENT)).isTrue();
        assertThat(new Roster(saved.getLast(), _ -> {}).hasReached(Release.CURRENT))
                .isTrue();
    }

    private static ClusterView view(int release) {
        return new ClusterView(Settings.DEFAULTS, List.of(), List.of(1), release);
    }

    private static Member member(int id, String address) {
        return new Member(id, "disk-" + id, address, "", NodeStatus.State.ACTIVE, 0);
    }
}
