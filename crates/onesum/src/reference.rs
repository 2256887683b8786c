//! Generates the manual's page of commands from their help.

use clap::{Arg, Command, CommandFactory};
use onesum_testing::{check_reference_page, format_table_row};

fn describe_argument(argument: &Arg) -> String {
    let value = (argument.get_value_names().and_then(<[_]>::first))
        .filter(|_| argument.get_action().takes_values());
    let name = match (argument.get_long(), value) {
        (Some(long), Some(value)) => format!("`--{long} {value}`"),
        (Some(long), None) => format!("`--{long}`"),
        (None, _) => format!(
            "`{}`",
            value.map_or(argument.get_id().as_str(), |value| value)
        ),
    };
    let mut help = argument
        .get_help()
        .map(ToString::to_string)
        .unwrap_or_default();
    if let ([default, ..], Some(_)) = (argument.get_default_values(), value) {
        help += &format!(" [default: {}]", default.display());
    }
    format_table_row(&[&name, &help])
}

fn describe_command(command: &mut Command, parent_name: &str) -> String {
    let name = format!("{parent_name} {}", command.get_name());
    if command.has_subcommands() {
        let subcommands = list_subcommands(command).map(|one| describe_command(one, &name));
        return subcommands.collect();
    }
    let (about, usage) = (
        command.get_about().map(ToString::to_string),
        command.render_usage().to_string(),
    );
    let arguments = command.get_arguments();
    let rows = arguments
        .filter(|one| !one.is_hide_set() && !one.is_global_set() && one.get_id() != "help");
    format!(
        "## {}\n\n{}.\n\n`{}`\n\n| Argument | Meaning |\n|---|---|\n{}\n",
        name.trim_start(),
        about.unwrap_or_default(),
        usage
            .trim_start_matches("Usage: ")
            .lines()
            .next()
            .unwrap_or_default(),
        String::from_iter(rows.map(describe_argument)),
    )
}

fn list_subcommands(command: &mut Command) -> impl Iterator<Item = &mut Command> {
    (command.get_subcommands_mut()).filter(|one| !one.is_hide_set() && one.get_name() != "help")
}

#[test]
fn the_reference_has_every_command() {
    let mut program = crate::Arguments::command()
        .name("onesum")
        .bin_name("onesum");
    program.build();
    let page =
        String::from_iter(list_subcommands(&mut program).map(|one| describe_command(one, "")));
    check_reference_page("commands.md", &format!("{}\n", page.trim_end()));
}
