package io.stillframe.cli;

import io.stillframe.meta.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "config",
        description = "Show and change the cluster's settings.",
        subcommands = {ConfigCommands.ListSettings.class, ConfigCommands.SetSetting.class})
final class ConfigCommands extends Helpful {
    @Command(name = "list", description = "List the settings, with their defaults and meanings.")
    static final class ListSettings extends ClusterAction {
        @Override
        void run() {
            Admin.SettingList list = cluster().call(new Admin.ListSettings());
            Table table = new Table("NAME", "VALUE", "DEFAULT", "MEANING");
            list.settings().forEach(s -> table.row(s.name(), s.value(), s.defaultValue(), s.meaning()));
            answer(list, table::toString);
        }
    }

    @Command(name = "set", description = "Change a setting on all nodes, without a restart.")
    static final class SetSetting extends ClusterAction {
        @Parameters(index = "0", paramLabel = "NAME", description = "A name from 'config list'.")
        String name;

        @Parameters(index = "1", paramLabel = "VALUE", description = "Its new value.")
        String value;

        @Override
        void run() {
            Admin.SettingInfo setting = cluster().call(new Admin.SetSetting(name, value));
            answer(setting, () -> setting.name() + " is now " + setting.value() + ".");
        }
    }
}
