//! Reads the types of the interface from its source, and the result codes from `fernhollow`.

use std::path::Path;

use fernhollow::{AccountResult, TransferResult};
use heck::ToSnakeCase;
use syn::{Attribute, Expr, ImplItem, Item, Lit, Meta, Type};
use vsrlog_c::types::ledger::UNKNOWN_RESULT;

const SOURCE_PATHS: [&str; 5] = [
    "src/operation.rs",
    "src/types/call.rs",
    "src/types/log.rs",
    "src/types/ledger.rs",
    "src/types/statement.rs",
];

/// The types that a package uses, and does not export.
const INTERNAL_TYPES: [&str; 6] =
    ["Operation", "Arguments", "ConnectSettings", "Completion", "RecordHeader", "StatementHeader"];

pub(crate) enum FieldType {
    Integer { size: usize },
    Reserved { size: usize },
    Named(String),
}

pub(crate) struct Field {
    pub(crate) name: String,
    pub(crate) documentation: String,
    pub(crate) field_type: FieldType,
}

/// An associated constant or a variant. Its name is in snake case.
pub(crate) struct Constant {
    pub(crate) name: String,
    pub(crate) documentation: String,
    pub(crate) value: u64,
    pub(crate) size: usize,
}

pub(crate) struct Struct {
    pub(crate) name: String,
    pub(crate) documentation: String,
    pub(crate) fields: Vec<Field>,
    pub(crate) constants: Vec<Constant>,
}

/// An enum of one byte.
pub(crate) struct Enum {
    pub(crate) name: String,
    pub(crate) documentation: String,
    pub(crate) variants: Vec<Constant>,
}

impl Enum {
    pub(crate) fn is_result(&self) -> bool {
        self.name.ends_with("Result")
    }
}

#[derive(Default)]
pub(crate) struct Model {
    pub(crate) structs: Vec<Struct>,
    pub(crate) enums: Vec<Enum>,
}

pub(crate) fn is_internal_type(name: &str) -> bool {
    INTERNAL_TYPES.contains(&name)
}

impl Model {
    pub(crate) fn parse_crate(directory: &Path) -> Self {
        let mut model = Self::default();
        for path in SOURCE_PATHS {
            let source = std::fs::read_to_string(directory.join(path)).expect(path);
            syn::parse_file(&source)
                .expect(path)
                .items
                .iter()
                .for_each(|item| model.add_item(item));
        }
        model
    }

    pub(crate) fn compute_size(&self, field_type: &FieldType) -> usize {
        match field_type {
            FieldType::Integer { size } | FieldType::Reserved { size } => *size,
            FieldType::Named(name) => {
                match self.structs.iter().find(|definition| definition.name == *name) {
                    Some(item) => {
                        item.fields.iter().map(|field| self.compute_size(&field.field_type)).sum()
                    }
                    None => 1,
                }
            }
        }
    }

    fn add_item(&mut self, item: &Item) {
        match item {
            Item::Struct(item) => {
                let parse_field = |field: &syn::Field| Field {
                    name: field.ident.as_ref().expect("the field has a name").to_string(),
                    documentation: parse_documentation(&field.attrs),
                    field_type: parse_type(&field.ty),
                };
                self.structs.push(Struct {
                    name: item.ident.to_string(),
                    documentation: parse_documentation(&item.attrs),
                    fields: item.fields.iter().map(parse_field).collect(),
                    constants: Vec::new(),
                });
            }
            Item::Enum(item) => {
                let parse_variant = |variant: &syn::Variant| Constant {
                    name: variant.ident.to_string().to_snake_case(),
                    documentation: parse_documentation(&variant.attrs),
                    value: parse_integer(&variant.discriminant.as_ref().expect("it is explicit").1),
                    size: 1,
                };
                self.enums.push(Enum {
                    name: item.ident.to_string(),
                    documentation: parse_documentation(&item.attrs),
                    variants: item.variants.iter().map(parse_variant).collect(),
                });
            }
            Item::Type(item) => self.enums.push(Enum {
                name: item.ident.to_string(),
                documentation: parse_documentation(&item.attrs),
                variants: list_result_codes(&item.ident.to_string()),
            }),
            // The constants of a struct directly follow it.
            Item::Impl(block) => {
                for item in &block.items {
                    let ImplItem::Const(item) = item else { continue };
                    let constant = Constant {
                        name: item.ident.to_string().to_snake_case(),
                        documentation: parse_documentation(&item.attrs),
                        value: parse_integer(&item.expr),
                        size: self.compute_size(&parse_type(&item.ty)),
                    };
                    self.structs.last_mut().expect("it follows a struct").constants.push(constant);
                }
            }
            _ => {}
        }
    }
}

fn list_result_codes(type_name: &str) -> Vec<Constant> {
    let describe_code = |code| match (type_name, code) {
        ("AccountResult", _) => AccountResult::from_code(code)
            .map(|result| (result.get_name(), result.get_description())),
        ("TransferResult", UNKNOWN_RESULT) => Some((
            "unknown",
            "the transfer was not found, or release 0.1.0 did not keep its result",
        )),
        ("TransferResult", _) => TransferResult::from_code(code)
            .map(|result| (result.get_name(), result.get_description())),
        _ => panic!("the alias {type_name} is not a result"),
    };
    let create_constant = |code| {
        let (name, description) = describe_code(code)?;
        let documentation = format!("{}{}.", description[..1].to_uppercase(), &description[1..]);
        Some(Constant { name: name.to_owned(), documentation, value: code.into(), size: 1 })
    };
    (0..=u8::MAX).filter_map(create_constant).collect()
}

/// Returns the first paragraph as one line.
fn parse_documentation(attributes: &[Attribute]) -> String {
    let lines = attributes.iter().filter_map(|attribute| match &attribute.meta {
        Meta::NameValue(syn::MetaNameValue {
            value: Expr::Lit(syn::ExprLit { lit: Lit::Str(text), .. }),
            ..
        }) => Some(text.value().trim().replace('`', "")),
        _ => None,
    });
    lines.take_while(|line| !line.is_empty()).collect::<Vec<_>>().join(" ")
}

fn parse_integer(expression: &Expr) -> u64 {
    let Expr::Lit(syn::ExprLit { lit: Lit::Int(literal), .. }) = expression else {
        panic!("a constant is not an integer literal");
    };
    literal.base10_parse().expect("the literal fits 64 bits")
}

fn parse_type(field_type: &Type) -> FieldType {
    let name = match field_type {
        Type::Array(array) => {
            return FieldType::Reserved { size: parse_integer(&array.len) as usize };
        }
        Type::Path(path) => path.path.get_ident().expect("the type has no module").to_string(),
        _ => panic!("a type is neither an array nor a name"),
    };
    match name.strip_prefix('u').and_then(|bit_count| bit_count.parse::<usize>().ok()) {
        Some(bit_count) => FieldType::Integer { size: bit_count / 8 },
        None => FieldType::Named(name),
    }
}
