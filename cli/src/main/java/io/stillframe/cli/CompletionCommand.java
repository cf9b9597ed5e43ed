package io.stillframe.cli;

import java.util.Map;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(name = "completion", description = "Print completion for bash and zsh. Use: source <(stillframe completion)")
final class CompletionCommand extends Action {
    @Override
    void run() {
        String script = AutoComplete.bash("stillframe", Main.parserFor());
        answer(Map.of("script", script), () -> script);
    }
}
