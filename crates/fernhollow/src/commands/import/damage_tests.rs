//! Damages random files, and checks that each is refused or has the rows of the intact file.

use clap::Parser;
use fernhollow::Transfer;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::TransferArguments;
use super::rows::read_transfers;

const IGNORED_COLUMNS: [&str; 3] = ["invoice", "memo", "fee"];

#[derive(Parser)]
struct CommandLine {
    #[command(flatten)]
    arguments: TransferArguments,
}

fn read_file(text: &str, sum_cents: Option<u64>) -> anyhow::Result<Vec<Option<Transfer>>> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let sum_option = sum_cents.map_or("--no-control-sum".to_owned(), |cents| {
        format!("--control-sum {}.{:02}", cents / 100, cents % 100)
    });
    let options = format!(
        "import --name a --decimals 2 --decimal-mark . {sum_option} --ignore-column {}",
        IGNORED_COLUMNS.join(" --ignore-column ")
    );
    let command_line = CommandLine::parse_from(options.split(' ').chain(file.path().to_str()));
    Ok(read_transfers(&command_line.arguments)?.rows.iter().map(|row| row.item).collect())
}

/// Returns the cells of a header and its rows, and the sum of the amounts.
fn generate_table(rng: &mut SmallRng) -> (Vec<Vec<String>>, u64) {
    let mut names = vec!["from", "to", "amount"];
    names.extend(IGNORED_COLUMNS.into_iter().chain(["code", "reference"]).filter(|_| rng.random()));
    if rng.random() {
        names.shuffle(rng);
    }
    let (mut table, mut sum_cents) =
        (vec![Vec::from_iter(names.iter().map(|name| name.to_string()))], 0);
    for _ in 0..rng.random_range(1..6) {
        let (units, cents): (u64, u64) =
            (rng.random_range(1..3_000), *[0, 50, 34].choose(rng).unwrap());
        sum_cents += 100 * units + cents;
        let generate_cell = |name: &&str| match *name {
            "from" | "to" => rng.random_range(1..1_000).to_string(),
            "amount" if units >= 1_000 => {
                format!("\"{},{:03}.{cents:02}\"", units / 1_000, units % 1_000)
            }
            "amount" if cents == 0 => units.to_string(),
            "amount" => format!("{units}.{cents:02}"),
            "code" => ["", "7", "234"].choose(rng).unwrap().to_string(),
            _ => {
                ["", "", "7001", "234.56", "rent", "\"Lee, Ann\""].choose(rng).unwrap().to_string()
            }
        };
        table.push(names.iter().map(generate_cell).collect());
    }
    (table, sum_cents)
}

fn format_table(table: &[Vec<String>]) -> String {
    table.iter().map(|cells| cells.join(",") + "\n").collect()
}

/// Imitates a writer that quotes no amount, and omits the empty cells at the end of a row.
fn split_amount(table: &mut [Vec<String>], row: usize) {
    let amount_column = table[0].iter().position(|name| name == "amount").unwrap();
    table[row][amount_column].retain(|character| character != '"');
    while table[row].pop_if(|cell| cell.is_empty()).is_some() {}
}

fn damage_table(mut table: Vec<Vec<String>>, rng: &mut SmallRng) -> String {
    let [row, other_row] = [(); 2].map(|()| rng.random_range(1..table.len()));
    let column = rng.random_range(0..table[0].len());
    match rng.random_range(0..9) {
        0 => drop(table.remove(row)),
        1 => table.insert(row, table[other_row].clone()),
        2 => table.swap(0, row),
        3 => drop(table[row].remove(column)),
        4 => table[row].insert(column, "1".to_owned()),
        5 => table[1..].iter_mut().for_each(|cells| cells.insert(0, "1".to_owned())),
        6 => split_amount(&mut table, row),
        7 if row < other_row => {
            table[row][column].insert(0, '"');
            table[other_row][column].push('"');
        }
        _ => {
            let text = format_table(&table);
            return text[..rng.random_range(0..text.len())].to_owned();
        }
    }
    format_table(&table)
}

#[test]
fn damaged_file_is_refused_or_has_the_same_rows() {
    for seed in 0..6_000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (table, sum_cents) = generate_table(&mut rng);
        let expected = read_file(&format_table(&table), Some(sum_cents)).unwrap();
        assert_eq!(expected.len() + 1, table.len(), "seed {seed}");
        let text = damage_table(table, &mut rng);
        if let Ok(rows) = read_file(&text, Some(sum_cents)) {
            assert_eq!(rows, expected, "seed {seed}: {text}");
        }
    }
}

#[test]
fn split_amount_is_refused_without_a_control_sum() {
    for seed in 0..6_000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut table, sum_cents) = generate_table(&mut rng);
        let expected = read_file(&format_table(&table), Some(sum_cents)).unwrap();
        split_amount(&mut table, 1);
        let text = format_table(&table);
        if let Ok(rows) = read_file(&text, None) {
            assert_eq!(rows, expected, "seed {seed}: {text}");
        }
    }
}
