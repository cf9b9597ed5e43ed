package io.stillframe.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LobbyTest {
    @Test
    void theOldestSilentConnectionsMakeRoomAndClientsStay() {
        Lobby lobby = new Lobby(10);
        Channel client = new EmbeddedChannel();
        lobby.enter(client);
        lobby.leave(client);
        List<Channel> silent =
                Stream.<Channel>generate(EmbeddedChannel::new).limit(1000).toList();

        silent.forEach(lobby::enter);

        assertThat(client.isOpen()).isTrue();
        assertThat(silent.subList(0, 700)).noneMatch(Channel::isOpen);
        assertThat(silent.subList(990, 1000)).allMatch(Channel::isOpen);
    }
}
